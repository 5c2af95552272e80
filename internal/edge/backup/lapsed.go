package backup

import (
	"errors"
	"slices"
)

// A standby closes when its viewer does not answer, and the session's other backup may still reach that viewer. But a succession
// is won for all of its sessions at once, so if the owner fails before it has heard of this, the other backup can lose a session
// to one that has forgotten it. A ward whose standby has closed has therefore only lapsed, and can still be passed on.
// That ends with the next reply to its owner, which from then on need not keep to the ward's lease.

var errLapsed = errors.New("the viewer does not answer this edge, and no other backup can take it")

// lapse drops a ward whose standby has closed.
func (s *Service) lapse(w *ward) {
	if s.ward(w.id) == w && len(w.latest.Succession.data) > 0 {
		w.lapsed, w.paths, w.owner.lapsed = true, nil, append(w.owner.lapsed, w)
	}
	s.drop(w)
}

// mayInherit reports whether a ward's owner must still keep to its lease.
func (s *Service) mayInherit(w *ward) bool {
	present := s.wards[w.id.Session]
	return present == w || present == nil && slices.Contains(w.owner.lapsed, w)
}
