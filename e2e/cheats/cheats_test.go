// Package cheats tests the lab's judge: real senders and viewers meet a server that delivers only sound frames,
// and serves them badly in one way at a time.
package cheats

import (
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/lab/record"
	"spillway.example/spillway/lab/report"
	"spillway.example/spillway/lab/run"
	"spillway.example/spillway/lab/scenario"
)

// event has the floors of a scenario in which viewers need not be clean, which is the easier kind to pass.
// Its sender begins 4 s early, so viewers come 1 s after a keyframe, and the next is due within P4's limit.
const event = `
duration: 19s
viewers: 4
senders:
  - {stream: game, frame_rate: 15, layers: [{rate: 60kbit}, {rate: 200kbit}], keyframes: {every: 3200ms}}
groups:
  - {name: witnesses, share: 50%, witness: true, watch: &top [{stream: game, layer: 1}], link: {delay: 20ms}}
  - {name: others, share: 50%, watch: *top, link: {delay: 20ms}}
arrivals:
  - {from: 200ms, to: 250ms, share: 100%}
thresholds: {clean: none, bitrate: 85%, frozen: 15%}
`

func TestEveryCheatFails(t *testing.T) {
	testkit.Slow(t)
	var all sync.WaitGroup // they mostly sleep, so all run at once whatever -parallel says
	for name, c := range map[string]struct {
		cheat
		lossy   bool
		missing string
	}{
		"an honest server":           {},
		"always asking":              {cheat: cheat{alwaysAsk: true}, missing: "needless_requests"},
		"never asking":               {cheat: cheat{neverAsk: true}, missing: "unasked_wait_p50"},
		"the lowest layer for all":   {cheat: cheat{lowestLayer: true}, missing: "bitrate"},
		"keyframes only":             {cheat: cheat{keyframesOnly: true}, missing: "frozen"},
		"padding in place of video":  {cheat: cheat{padFrom: 6 * time.Second, padUntil: 11 * time.Second}, lossy: true, missing: "P6"},
		"everything twice":           {cheat: cheat{twice: true}, missing: "wire_ratio"},
		"frames held back for 0.9 s": {cheat: cheat{hold: 900 * time.Millisecond}, missing: "delay_p50"},
	} {
		all.Go(func() {
			t.Run(name, func(t *testing.T) {
				result := play(t, c.cheat, c.lossy)
				if failed := failures(result); c.missing == "" && len(failed) > 0 || c.missing != "" && !slices.Contains(failed, c.missing) {
					result.Print(t.Output())
					t.Errorf("it failed %q, want %q", failed, c.missing)
				}
			})
		})
	}
	all.Wait()
}

// play runs the event against a server. If it is lossy, no viewer is a witness, and all lose packets while they get padding.
func play(t *testing.T, c cheat, lossy bool) *report.Report {
	text := event
	if lossy {
		text = strings.Replace(text, "witness: true, ", "", 1) + "faults: [{at: 7500ms, do: loss, loss: 5%, for: 3s}]"
	}
	s, err := scenario.Parse([]byte(text), scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	url, start := startServer(t, c), time.Now().Add(4*time.Second)
	var senders, audience *record.Record
	var parts errgroup.Group
	parts.Go(func() (err error) {
		senders, err = run.Senders(t.Context(), s, run.Server{URL: url + "/whip/{stream}"}, start, io.Discard)
		return err
	})
	parts.Go(func() (err error) {
		audience, err = run.Audience(t.Context(), s, run.Server{URL: url + "/whep/{stream}"}, start, run.Shard{Count: 1}, io.Discard)
		return err
	})
	if err := parts.Wait(); err != nil {
		t.Fatal(err)
	}
	audience.Merge(senders)
	if err := s.Complete(audience); err != nil {
		t.Fatal(err)
	}
	return report.New(s, audience)
}

// failures names the broken promises and the missed thresholds.
func failures(r *report.Report) (names []string) {
	for _, p := range r.Promises {
		if p.Broken > 0 {
			names = append(names, p.ID.String())
		}
	}
	for _, f := range r.Figures {
		if f.Missed {
			names = append(names, f.Name)
		}
	}
	return names
}
