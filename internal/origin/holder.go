package origin

import "spillway.example/spillway/internal/control/signal"

// Renew notes the token on which a sender's session now runs. Stats shows its holder from then on.
func (o *Origin) Renew(id string, holder signal.Holder) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for s, session := range o.sessions {
		if session.ID() == id && s.holder != holder {
			s.holder = holder
			s.log.Info("sender renewed its token", "new_holder", holder.String())
		}
	}
}
