package messages

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media/timed"
)

// onAir is an origin that takes every post.
type onAir struct {
	Origin
	store *timed.Store
}

func (o onAir) MergeMessages(theirs timed.Copy) uint64 { return o.store.Merge(theirs, false) }

func (o onAir) OrderMessage(post timed.Post) (timed.Copy, error) {
	taken := timed.CopyOf(post.Stream, post.Message)
	o.MergeMessages(taken)
	return taken, nil
}

// newOrigin returns an origin whose disk does nothing until a delay has passed.
func newOrigin(t *testing.T, directory string, diskDelay time.Duration) *Service {
	d := open(directory)
	s := &Service{config: Config{Origin: onAir{store: d.store}}, store: d.store, disk: d}
	time.AfterFunc(diskDelay, func() { d.run(t.Context()) })
	return s
}

var goal = timed.Post{Stream: game, Message: timed.Message{Serial: 1, Text: "1:0"}}

func TestAPostWaitsForASlowDisk(t *testing.T) {
	onDisk(t, func(t *testing.T, directory string) {
		testkit.Must(newOrigin(t, directory, time.Second).takePost(t.Context(), goal))
		expectAfterACrash(t, directory, "1:0")
	})
}

func TestAnotherOriginWritesAPostIfTheDiskOfTheOneOnAirFailsOrHangs(t *testing.T) {
	for _, hangs := range []bool{false, true} {
		broken := t.TempDir()
		onDisk(t, func(t *testing.T, directory string) {
			var delay time.Duration
			if hangs {
				delay = time.Hour
			}
			first, began := newOrigin(t, broken, delay), time.Now()
			testkit.Must(0, os.Mkdir(filepath.Join(broken, logName), 0o700))
			taken := testkit.Must(first.takePost(t.Context(), goal))
			testkit.Must(newOrigin(t, directory, roundTrip/2).takeSpread(t.Context(), spreadRequest{game, goal.Message, &taken}))
			if expectAfterACrash(t, directory, "1:0"); time.Since(began) >= postLife {
				t.Errorf("the post took %v", time.Since(began))
			}
		})
	}
}
