package backup

import "time"

// abortDelay is how long an owner that has lost a pact may take to come back and finish its handshakes.
// Its viewers then still learn of the failure within 3 s of their offers.
const abortDelay = time.Second

// abortUnkeyed has the viewers told whose handshakes a failed owner has left unfinished. No backup has keys for those sessions.
// A session that another backup has taken over has a new owner by then, and so is left alone.
func (s *Service) abortUnkeyed(o *owner) {
	calledAt := o.calledAt
	time.AfterFunc(abortDelay, func() {
		s.tasks.Put(func() {
			for _, w := range s.wards {
				if w.owner == o && o.calledAt == calledAt && !w.connected {
					s.drop(w)
					w.standby.Abort()
				}
			}
		})
		s.kick()
	})
}
