package node

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/packager/hlstest"
	"spillway.example/spillway/internal/packager/recording"
	"spillway.example/spillway/internal/sim/virtual"
	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/senders"
)

// toggles are the moments at which something has become true and false in turn.
type toggles []time.Time

func (s *toggles) flip()    { *s = append(*s, time.Now()) }
func (s *toggles) on() bool { return len(*s)%2 == 1 }

// throughout reports whether it has had a value from some time before a moment until some time after.
func (s *toggles) throughout(value bool, at time.Time, before, after time.Duration) bool {
	first, _ := slices.BinarySearchFunc(*s, at.Add(-before), time.Time.Compare)
	last, _ := slices.BinarySearchFunc(*s, at.Add(after), time.Time.Compare)
	return first == last && first%2 == 1 == value
}

// Senders come and go, orders are given, repeated and withdrawn, and the packager is away at times.
func TestAHoleIsTimeOnAirAndWantedLessTheTimeStored(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for seed := range testkit.Seeds(uint64(6)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, func(t *testing.T) { runHolesModel(t, seed) })
		})
	}
}

func runHolesModel(t *testing.T, seed uint64) {
	c, dir, state, random := newCluster(t), t.TempDir(), t.TempDir(), rand.New(rand.NewPCG(seed, 4))
	byFlag, amongMany := seed%2 == 0, seed%6 == 5
	flags := func(config *Config) {
		if config.Record, config.StateDir = dir, state; !byFlag {
			config.RecordOnly = []string{"none"}
		}
	}
	origin := c.add("origin", "origin,edge")
	c.add("other", "packager", func(config *Config) { config.Record, config.RecordOnly = t.TempDir(), []string{"none"} }) // it lets an order succeed meanwhile
	n := c.add("packager", "packager", flags)
	for i := 0; amongMany && i < 9; i++ {
		options := senders.Options{Doors: []string{origin.self.URL}, Broadcast: fmt.Sprint("other", i), Token: c.token(token.Publish, fmt.Sprint("other", i)), Wait: true}
		t.Cleanup(testkit.Must(senders.Start(t.Context(), options, senders.Config{Stream: "cam", FrameRate: 2, Layers: []senders.Layer{{Rate: 10 * link.Kbit}}})).Close)
	}
	var onAir, wanted, away toggles
	var sender *senders.Sender
	began := time.Now()
	if byFlag {
		wanted.flip()
	}
	order := func(record bool) {
		if record == byFlag && random.IntN(3) == 0 {
			answerOf[status.Recording](c, origin, "DELETE /broadcasts/cup/recording", "")
		} else {
			answerOf[status.Recording](c, origin, "PUT /broadcasts/cup/recording", fmt.Sprintf(`{"record": %v}`, record))
		}
	}
	flipSender := func() {
		if onAir.on() {
			sender.Close()
		} else {
			sender = c.send(origin, senders.Config{Keyframes: senders.Keyframes{Every: []time.Duration{700, 1700}[random.IntN(2)] * time.Millisecond}})
		}
		onAir.flip()
	}
	flipPackager := func() {
		if away.on() {
			n = c.add("packager", "packager", flags)
			away.flip()
		} else {
			away.flip()
			c.retire(n)
		}
	}
	for range 24 {
		switch random.IntN(7) {
		case 0, 1:
			flipSender()
		case 2, 3:
			order(!wanted.on())
			wanted.flip()
		case 4:
			order(wanted.on())
		default:
			flipPackager()
		}
		time.Sleep(time.Duration(300+random.IntN(9000)) * time.Millisecond)
	}
	if onAir.on() {
		flipSender()
	}
	if away.on() {
		flipPackager()
	}
	time.Sleep(30 * time.Second)

	holes, stored := testkit.Must(recording.Read(dir, media.StreamID{Broadcast: "cup", Stream: "game"})).Holes(), picturesIn(t, dir)
	const slack, keyframe = 700 * time.Millisecond, 1700 * time.Millisecond
	for at := began; at.Before(time.Now()) && !t.Failed(); at = at.Add(100 * time.Millisecond) {
		isStored := slices.ContainsFunc(stored, func(sent time.Time) bool { return sent.Sub(at).Abs() < 100*time.Millisecond })
		inHole := func(slack time.Duration) bool {
			return slices.ContainsFunc(holes, func(h recording.Hole) bool {
				return h.From.Add(-slack).Before(at) && (h.To.IsZero() || h.To.Add(slack).After(at))
			})
		}
		switch {
		case onAir.throughout(true, at, slack, slack) && wanted.throughout(true, at, 3*time.Second+keyframe, slack) && !isStored && !inHole(keyframe):
			t.Errorf("%v is neither stored nor in a hole", at.Sub(began))
		case wanted.throughout(false, at, slack, slack) && inHole(0):
			t.Errorf("%v is in a pause, and in a hole", at.Sub(began))
		case away.throughout(false, at, 2*keyframe, keyframe) && inHole(0):
			t.Errorf("%v is in a hole, although the packager was running", at.Sub(began))
		case wanted.throughout(false, at, 2*time.Second, 4*time.Second) && isStored:
			t.Errorf("%v is stored, over 2 s after a stop", at.Sub(began))
		}
	}
	if t.Failed() {
		since := func(times ...time.Time) (all []time.Duration) {
			for _, at := range times {
				all = append(all, at.Sub(began).Round(100*time.Millisecond))
			}
			return all
		}
		t.Logf("on air %v, wanted %v, away %v", since(onAir...), since(wanted...), since(away...))
		for _, h := range holes {
			t.Log("the hole", since(h.From, h.To), h.Cause)
		}
	}
}

// picturesIn returns when each picture of a directory's plain playlist was sent.
func picturesIn(t *testing.T, dir string) (sent []time.Time) {
	runs := map[int64]*hlstest.Decoder{}
	text, _ := os.ReadFile(filepath.Join(dir, "cup/game/video0.m3u8")) // nothing may have been wanted
	for _, segment := range hlstest.Parse(string(text)).Segments {
		runs[segment.Discontinuity] = cmp.Or(runs[segment.Discontinuity], new(hlstest.Decoder))
		runs[segment.Discontinuity].Play(t, testkit.Must(os.ReadFile(filepath.Join(dir, "cup/game", segment.URI))))
	}
	for _, run := range runs {
		for _, frame := range run.Frames {
			sent = append(sent, frame.Sent)
		}
	}
	return sent
}
