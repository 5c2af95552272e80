package bulletin

import (
	"slices"

	"spillway.example/spillway/internal/control/signal"
)

// dismissal marks the Part that an edge sends just before its goodbye, if the viewer must not ask for another session.
// Its index is beyond those of any text, and its last byte is the reason's place in dismissals.
const dismissal Part = 0xfe << 56

// dismissals are the reasons that a front door beyond a network partition cannot know. It reads the others in the token. The list only grows.
var dismissals = []signal.Reason{signal.ByOperator, signal.TooManyScreens}

// Dismissal returns the Part that gives a reason, if there is one for it.
func Dismissal(reason signal.Reason) (Part, bool) {
	i := slices.Index(dismissals, reason)
	return dismissal | Part(max(i, 0)), i >= 0
}

// Dismissal returns the reason that a Part gives, if it gives one that this release knows.
func (p Part) Dismissal() (signal.Reason, bool) {
	if i := p ^ dismissal; i < Part(len(dismissals)) {
		return dismissals[i], true
	}
	return "", false
}
