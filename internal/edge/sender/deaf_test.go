package sender

import (
	"testing"
	"time"

	"spillway.example/spillway/lab/link"
)

// slowLink narrows to less than thinGame's upper layer, and loses nothing.
var slowLink = link.Settings{Delay: 20 * ms, Rate: 650 * link.Kbit, Queue: 1500 * ms}

func lowering(deaf bool, later link.Settings, groups ...int) sitting {
	c := thinGame
	c.deaf, c.groups = deaf, groups
	return sitting{cameras: []camera{c}, link: clearLink, later: later, earlier: 25 * time.Second}
}

func TestAPictureThatIsBeingLoweredMovesUntilADeafSendersKeyframe(t *testing.T) {
	eachSitting(t, map[string]sitting{
		"every 10 s":  lowering(true, slowLink, 10),
		"irregularly": lowering(true, slowLink, 10, 7, 9),
	}, 10, func(s seen) bool { return s.stalls == 0 })
}

func TestAPictureThatIsBeingLoweredStaysLiveIfItsSenderAnswers(t *testing.T) {
	eachSitting(t, map[string]sitting{
		"a period of 10 s": lowering(false, thinLink(450), 10),
	}, 10, func(s seen) bool { return s.late == 0 && s.gap < 1500*ms })
}
