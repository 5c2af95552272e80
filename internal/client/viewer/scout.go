package viewer

import (
	"errors"
	"slices"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/client/retry"
)

// scout makes offers at the doors that a refusal has named as lost, and reports whether they are the search's first.
// Those are on the other side of a cut, or dead. So their silence takes no turn, and is no setback.
func (v *Viewer) scout(now mono.Time, refused retry.Offer, lost []string) (first bool) {
	for _, door := range v.doors.Usable(lost) {
		if slices.Contains(v.doors.All, door) {
			continue
		}
		first = first || !refused.Scouted()
		offer, ok := v.policy.Scout(now, refused, door)
		if !ok {
			continue
		}
		v.post(now, offer, turnOf(offer), func(now mono.Time, asked offered, grant *dial.Grant, err error) {
			offer.EndScouting()
			refusal, answered := errors.AsType[*dial.RefusedError](err)
			switch {
			case err == nil && v.policy.Wants(offer):
				v.admit(now, asked, grant)
			case err == nil:
				v.driver.Leave(grant.Location)
			case answered && refusal.Reason != "":
				v.doors = v.doors.Learn(append([]string{door}, refusal.Doors...))
			}
		})
	}
	return first
}
