package audience_test

import (
	"bytes"
	"context"
	"strings"
	"syscall"
	"testing"
	"time"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/ops/launch"
	"spillway.example/spillway/lab/audience"
	"spillway.example/spillway/lab/check"
	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/record"
	"spillway.example/spillway/lab/senders"
)

const delay = 20 * time.Millisecond

// rig is a fleet of real processes with one small stream, and an audience for it.
type rig struct {
	*testing.T
	*audience.Audience
	fleet  *launch.Fleet
	judge  *check.Audience
	joined int
}

func newRig(t *testing.T, binary string) *rig {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	r := &rig{T: t, judge: check.NewAudience(time.Now())}
	r.fleet = testkit.Must(launch.Plan(launch.Config{Binary: binary, Origins: 1, Edges: 2, Public: true}))
	t.Cleanup(r.fleet.Close)
	testkit.Must(0, r.fleet.Start(ctx))
	sender := testkit.Must(senders.Start(ctx,
		senders.Options{Doors: []string{r.fleet.Nodes[0].HTTP}, Broadcast: "cup", Token: r.fleet.PublishToken, Wait: true},
		senders.Config{Stream: "game", Layers: []senders.Layer{{Rate: 100_000}, {Rate: 300_000}}, Audio: 32_000}))
	t.Cleanup(sender.Close)
	testkit.Must(client.Watch(ctx, r.fleet.Node("edge-1").HTTP+"/whep/cup/game?edge=edge-1", client.WatchOptions{Wait: true})).Close()
	r.Audience = testkit.Must(audience.Start(audience.Config{Judge: r.judge, Workers: 2, Seed: 1}))
	return r
}

// add starts a viewer whose first choice is edge-1.
func (r *rig) add(group string, adjust func(*audience.Spec)) {
	spec := audience.Spec{Sounds: 1, Link: link.Settings{Delay: delay}}
	spec.Profile = check.Profile{ID: r.joined, Group: group, Streams: []check.Want{{Stream: "game", Layer: 1}}}
	spec.URL = audience.Endpoint(r.fleet.Nodes[0].HTTP, "cup", spec.Streams, "edge-1")
	adjust(&spec)
	testkit.Must(r.Add(spec))
	r.joined++
}

func (r *rig) await(edge string, viewers int) {
	r.Helper()
	for deadline := time.Now().Add(5 * time.Second); r.Edges()[edge] != viewers; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatalf("viewers are on %v, want %d on %s", r.Edges(), viewers, edge)
		}
	}
}

// finish checks that every judged viewer had a sound picture in time and to the end, over the given edges.
func (r *rig) finish(viewers int, edges string, longestGap record.Millis) {
	r.Close()
	accounts := r.judge.Record(time.Now(), r.Health("test")).Viewers
	if len(accounts) != viewers {
		r.Errorf("%d viewers were judged, want %d", len(accounts), viewers)
	}
	for _, v := range accounts {
		var visited []string
		for _, session := range v.Sessions {
			visited = append(visited, session.Edge)
		}
		// Signalling, ICE and the two flights of DTLS take a round trip each.
		first := v.Lines[0].Start.Length()
		if v.FlawCount > 0 || first < record.ToMillis(8*delay) || first > 3*record.Second || strings.Join(visited, " ") != edges {
			r.Errorf("%s: first frame after %v, on %v, with flaws %v", v.Group, first, visited, v.Flaws)
		}
		for _, gap := range v.Lines[0].Gaps {
			if gap.Length() > longestGap {
				r.Errorf("%s: gap %+v", v.Group, gap)
			}
		}
	}
}

func TestAgainstAFleet(t *testing.T) {
	testkit.Slow(t)
	binary := testkit.Must(launch.Build(t.Context(), t.TempDir()))
	t.Run("every kind of viewer", func(t *testing.T) { everyKind(newRig(t, binary)) })
	for name, fault := range map[string]func(*rig, *launch.Node){
		"killed":   func(_ *rig, edge *launch.Node) { edge.Kill() },
		"drained":  func(_ *rig, edge *launch.Node) { testkit.Must(0, edge.Signal(syscall.SIGTERM)) },
		"cut down": func(r *rig, edge *launch.Node) { r.Cut(edge.Name, edge.HTTP, link.Down) },
		"cut up":   func(r *rig, edge *launch.Node) { r.Cut(edge.Name, edge.HTTP, link.Up) },
	} {
		t.Run("edge "+name, func(t *testing.T) {
			t.Parallel()
			const viewers = 6
			r := newRig(t, binary)
			for range viewers {
				r.add("witness", func(s *audience.Spec) { s.Witness = true })
			}
			r.await("edge-1", viewers)
			time.Sleep(1500 * time.Millisecond)
			fault(r, r.fleet.Node("edge-1"))
			r.await("edge-2", viewers)
			time.Sleep(3 * time.Second)
			if watching := r.judge.Progress(time.Now()).Watching; watching != viewers {
				t.Errorf("%d viewers have a picture again", watching)
			}
			r.finish(viewers, "edge-1 edge-2", 5*record.Second)
		})
	}
}

func everyKind(r *rig) {
	kinds := map[string]func(*audience.Spec){
		"witness":   func(s *audience.Spec) { s.Witness = true },
		"offload":   func(s *audience.Spec) { s.Offload = true },
		"AES-CM":    func(s *audience.Spec) { s.CounterMode = true },
		"TCP":       func(s *audience.Spec) { s.TCP = true },
		"lossy":     func(s *audience.Spec) { s.Link.Loss = 0.02 },
		"disorder":  func(s *audience.Spec) { s.Link.Reorder, s.Link.Duplicate, s.Link.Jitter = 0.05, 0.05, delay },
		"thin link": func(s *audience.Spec) { s.Link.Rate = 600_000 },
		"roaming":   func(s *audience.Spec) { s.Conduct = audience.Roam },
		"vanishing": func(s *audience.Spec) { s.Conduct, s.Stay = audience.Vanish, 4*time.Second },
	}
	for group, adjust := range kinds {
		r.add(group, adjust)
	}
	for conduct := audience.FloodNACKs; conduct <= audience.StopReading; conduct++ {
		r.add(conduct.String(), func(s *audience.Spec) { s.Conduct, s.TCP = conduct, conduct == audience.StopReading })
	}
	begun := time.Now()
	changeLayers(r)
	r.AskKeyframes()
	time.Sleep(time.Until(begun.Add(7 * time.Second))) // long enough for one to roam
	// All but the one that vanished, and the three that flood.
	r.await("edge-1", len(kinds)-1+3)
	r.finish(len(kinds), "edge-1", 3*record.Second)
}

// changeLayers has the public client, among the audience, step up a layer, which shows as another SPS.
func changeLayers(r *rig) {
	ctx, cancel := context.WithTimeout(r.Context(), 20*time.Second)
	defer cancel()
	viewer := testkit.Must(client.Watch(ctx, r.fleet.Nodes[0].HTTP+"/whep/cup/game", client.WatchOptions{Layers: []int{0}, Mute: true}))
	defer viewer.Close()
	sps := func(f client.Frame) []byte { return bytes.Split(f.Data, []byte{0, 0, 0, 1})[1] }
	low := sps(testkit.Must(viewer.Next(ctx)))
	testkit.Must(0, viewer.SetLayers(ctx, 1))
	for {
		frame, err := viewer.Next(ctx)
		if err != nil {
			r.Errorf("the layer did not change: %v", err)
		}
		if err != nil || frame.Key && !bytes.Equal(sps(frame), low) {
			return
		}
	}
}
