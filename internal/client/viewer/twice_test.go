package viewer

import (
	"fmt"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/signal"
)

// busyDoor is a driver whose answers come late.
type busyDoor struct {
	*world
	held time.Duration
}

func (b busyDoor) Request(now mono.Time, target, offer string, done func(mono.Time, *dial.Grant, error)) {
	b.world.Request(now, target, offer, func(now mono.Time, grant *dial.Grant, err error) {
		b.at(now.Add(b.held), func(now mono.Time) { done(now, grant, err) })
	})
}

// The viewer has been told to move, and asks. Meanwhile its session goes on past what the offer has named.
func TestNoFrameComesFromTwoEdges(t *testing.T) {
	for name, overrun := range map[string]func(w *world){
		"a backup plays past the drain": func(w *world) {
			w.edges[0].drainAfter = w.live() + 5
			w.run(160 * time.Millisecond)
			w.edges[0].drainAfter = 0
		},
		"a silent edge wakes to drain": func(w *world) {
			w.edges[0].unfed = true
			w.run(watchdog + oneWay)
			w.edges[0].unfed, w.edges[0].drainAfter = false, w.live()+12
		},
	} {
		for phase := range group {
			for _, slow := range [][2]time.Duration{{0, 300 * time.Millisecond}, {900 * time.Millisecond, 0}} { // the door, and the handshake
				t.Run(fmt.Sprint(name, phase, slow), func(t *testing.T) {
					inWorld(t, func(w *world) {
						sentIn := map[uint32]int{}
						w.viewer.config.Tap = func(_ mono.Time, session, _ int, header *rtp.Header, _ []byte) {
							if first, had := sentIn[header.Timestamp]; had && first != session {
								t.Fatalf("frame %d came in the sessions %d and %d", header.Timestamp/frameTicks, first, session)
							}
							sentIn[header.Timestamp] = session
						}
						w.run(time.Second + time.Duration(phase)*frameTime)
						w.viewer.driver, w.door = busyDoor{w, slow[0]}, func(string) (*dial.Grant, error) {
							after, _ := strconv.Atoi(w.requests[len(w.requests)-1].Query().Get("after"))
							grant := w.grant()
							next := w.edges[len(w.edges)-1]
							next.from, next.slowKeys = (after/frameTicks/group+1)*group, slow[1]
							return grant, nil
						}
						overrun(w)
						w.run(5 * time.Second)
						within(t, "the last frame", w.frames[len(w.frames)-1].number, w.live()-2, w.live())
						within(t, "the longest gap", w.longestGap(), 0, 3*time.Second)
					})
				})
			}
		}
	}
}

func TestAViewerWhoseOffersAreRefusedPlaysOn(t *testing.T) {
	for _, refusal := range []*dial.RefusedError{
		{Status: http.StatusServiceUnavailable, Reason: string(signal.Full), RetryAfter: 2 * time.Second},
		{Status: http.StatusUnprocessableEntity, Reason: string(signal.UnsupportedCodec)},
	} {
		inWorld(t, func(w *world) {
			w.run(time.Second)
			w.door = func(string) (*dial.Grant, error) { return nil, refusal }
			w.viewer.current.handOverAt = w.now // as for a stream that its session has no line left for
			w.run(10 * time.Second)
			within(t, "frames", len(w.frames), w.live()-1, w.live())
		})
	}
}
