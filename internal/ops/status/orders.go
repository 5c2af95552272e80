package status

import (
	"slices"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

// Choice says which of a stream's senders an operator wants on air.
type Choice struct {
	Priority  *int     `json:"priority" doc:"That of the chosen sender. It is null while the highest priority is on air."`
	Unreached []string `json:"unreached" doc:"The origins and packagers that did not answer. They catch up within 2 s of their return."`
}

// Recording says whether a broadcast is recorded.
type Recording struct {
	Record    *bool    `json:"record" doc:"The latest order. It is null while each packager's --record-only decides."`
	Recorders []string `json:"recorders" doc:"The packagers that record the broadcast whenever it is live."`
	Unreached []string `json:"unreached" doc:"The origins and packagers that did not answer. They catch up within 2 s of their return."`
}

// CheckChoice returns a *signal.Refusal unless exactly one of a stream's senders has a priority, and could go on air.
func (f Fleet) CheckChoice(stream media.StreamID, priority int) error {
	senders := slices.DeleteFunc(slices.Clone(f.Senders), func(s Sender) bool {
		return s.Broadcast != stream.Broadcast || s.Stream != stream.Stream || s.Rank() != priority || s.State != signal.OnAir && s.State != signal.StandingBy
	})
	switch {
	case len(senders) == 0 && len(f.Unreached("origin")) > 0:
		return signal.Refuse(signal.Unavailable, "nothing was changed, because %v has no working sender of priority %d at the origins that answer", stream, priority)
	case len(senders) == 0:
		return signal.Refuse(signal.NotLive, "nothing was changed, because %v has no working sender of priority %d", stream, priority)
	case len(senders) > 1:
		return signal.Refuse(signal.BadRequest, "nothing was changed, because %v has %d senders of priority %d; give each its own", stream, len(senders), priority)
	case senders[0].NeedsTrail:
		return signal.Refuse(signal.NeedsTrail, "nothing was changed, because that sender is another encoder than the one on air, and could repeat pictures; give it trail=")
	}
	return nil
}

// Recorders names the packagers that would record a broadcast under an order, which may be nil. One whose store is down counts, since its spool loses nothing.
func (f Fleet) Recorders(broadcast string, record *bool) []string {
	names := []string{}
	for _, node := range f.Nodes {
		if node.Ordered = nil; record != nil {
			node.Ordered = map[string]bool{broadcast: *record}
		}
		if len(node.Records) > 0 && node.records(broadcast) {
			names = append(names, node.Name)
		}
	}
	return names
}
