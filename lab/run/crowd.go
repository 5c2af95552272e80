package run

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/lab/audience"
	"spillway.example/spillway/lab/check"
	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/record"
	"spillway.example/spillway/lab/scenario"
)

const (
	// spareDoors is how many other front doors a viewer knows before it joins, as a DNS answer would list them.
	spareDoors = 4
	// firstRogueID keeps misbehaving viewers' seeds apart from the audience's.
	firstRogueID = 1 << 30
)

// crowd is this process's shard of the audience.
type crowd struct {
	scenario *scenario.Scenario
	server   Server
	start    time.Time
	shard    Shard
	visits   []scenario.Visit
	judge    *check.Audience
	audience *audience.Audience

	mu      sync.Mutex        // guards the rest
	faults  []*scenario.Fault // those in force on the viewers' links
	turn    int               // of the doors
	rogues  int
	gaveUp  bool
	tardy   time.Duration // the longest that an arrival was behind its time
	tardyAt time.Time     // when that one was due
}

func startCrowd(s *scenario.Scenario, server Server, start time.Time, visits []scenario.Visit, shard Shard) (*crowd, error) {
	if server.URL != "" && slices.ContainsFunc(s.Groups, func(g scenario.Group) bool { return len(g.Watch) > 1 }) {
		return nil, errors.New("a plain WHEP endpoint serves one stream to a viewer, but a group of this scenario watches several")
	}
	c := &crowd{
		scenario: s, server: server, start: start, shard: shard, turn: shard.Index,
		visits: visits, judge: check.NewAudience(start),
	}
	var err error
	var only []string
	if server.confined {
		only = server.Doors
	}
	c.audience, err = audience.Start(audience.Config{
		OnlyDoors: only, Heap: shard.heap, Workers: max(runtime.GOMAXPROCS(0)/max(s.AudienceProcesses, 1), 1),
		Judge: c.judge, Viewers: min(len(visits), s.Viewers), Seed: s.Seed, Roots: server.roots,
		EdgePath: s.Fleet.EdgePath, Metered: s.Fleet.EdgeRate > 0 || s.Fleet.EdgePath.Limits(),
	})
	return c, err
}

// admit adds each viewer at its time.
func (c *crowd) admit(ctx context.Context) error {
	for _, visit := range c.visits {
		due := c.start.Add(visit.Arrive)
		if !sleepUntil(ctx, due) {
			break
		}
		if err := c.arrive(visit, due); err != nil {
			return fmt.Errorf("viewer %d could not start: %w", visit.ID, err)
		}
	}
	return nil
}

func (c *crowd) arrive(visit scenario.Visit, due time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.gaveUp {
		return nil
	}
	if late := time.Since(due); late > c.tardy {
		c.tardy, c.tardyAt = late, due
	}
	spec := c.spec(visit)
	if visit.Leave < c.scenario.Duration {
		spec.Stay = visit.Leave - visit.Arrive
	}
	_, err := c.audience.Add(spec)
	return err
}

func (c *crowd) spec(visit scenario.Visit) audience.Spec {
	g := visit.Group
	spec := audience.Spec{
		Profile: check.Profile{ID: visit.ID, Group: g.Name, Witness: g.Witness},
		Token:   c.server.Token, Link: c.link(g), Offload: c.scenario.Offload,
		Options: dial.Options{TCP: g.TCP, CounterMode: g.AESCM}, FeedbackInterval: g.Feedback, Conduct: g.Conduct.Conduct,
	}
	spec.AV1 = math.Mod(float64(visit.ID)*math.Phi, 1) < float64(g.AV1) // which spreads them evenly over any run of viewers
	if visit.Vanish {
		spec.Conduct = audience.Vanish
	} else if visit.Stock {
		spec.Conduct = audience.Stock
	}
	for line, watch := range g.Watch {
		spec.Streams = append(spec.Streams, c.scenario.Want(watch))
		if c.scenario.Sender(watch.Stream).Audio > 0 {
			spec.Sounds = line + 1
		}
	}
	broadcast := c.server.Broadcast
	if m := visit.Match; m != nil {
		broadcast, spec.Streams = cmp.Or(m.Broadcast, broadcast), []check.Want{{Stream: m.Stream, Layer: len(m.Layers) - 1}}
		spec.Sounds = int(min(m.Audio, 1))
	}
	if c.server.URL != "" {
		spec.URL = strings.ReplaceAll(c.server.URL, "{stream}", spec.Streams[0].Stream)
		return spec
	}
	spec.Waits = visit.Arrive < c.scenario.Kickoff && spec.Conduct != audience.Stock && spec.Conduct.Judged()
	doors := c.server.Doors
	first := c.turn % len(doors)
	c.turn++
	spec.URL = audience.Endpoint(doors[first], broadcast, spec.Streams, visit.Edge)
	for i := range min(spareDoors, len(doors)-1) {
		spec.Doors = append(spec.Doors, doors[(first+1+i)%len(doors)])
	}
	if far := c.server.farDoors; !c.server.confined {
		for i := range min(spareDoors-len(spec.Doors), len(far)) {
			spec.Doors = append(spec.Doors, far[(c.turn+i)%len(far)])
		}
	}
	return spec
}

// link returns a group's link as it is now.
func (c *crowd) link(g *scenario.Group) link.Settings {
	settings := g.Link
	for _, f := range c.faults {
		if f.Do == scenario.Loss && !g.Witness {
			settings.Loss, settings.Burst = max(settings.Loss, f.Loss), cmp.Or(f.Burst, settings.Burst)
		} else if f.Group == g.Name {
			settings = degraded(g.Link, f)
		}
	}
	return settings
}

// disturb begins a fault on the viewers.
func (c *crowd) disturb(ctx context.Context, f *scenario.Fault) (undo, error) {
	switch f.Do {
	case scenario.Loss, scenario.DegradeViewers:
		c.toggle(f)
		return func() error { c.toggle(f); return nil }, nil
	case scenario.AskKeyframes:
		for at := f.At; at < f.At+f.For && sleepUntil(ctx, c.start.Add(at)); at += f.Every {
			c.audience.AskKeyframes()
		}
		return nil, nil
	default:
		return c.addRogues(f)
	}
}

// toggle puts a fault on the viewers' links, or takes it off.
func (c *crowd) toggle(f *scenario.Fault) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.faults = toggled(c.faults, f)
	for i := range c.scenario.Groups {
		if g := &c.scenario.Groups[i]; !g.Witness && (f.Group == "" || f.Group == g.Name) {
			c.audience.SetLink(g.Name, c.link(g))
		}
	}
}

// addRogues adds this shard's part of some misbehaving viewers, who watch what the first group does.
func (c *crowd) addRogues(f *scenario.Fault) (undo, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	group := scenario.Group{Name: "misbehaving", Watch: c.scenario.Groups[0].Watch, Conduct: f.Conduct}
	if len(group.Watch) == 0 {
		group.Watch = []scenario.Watch{{Stream: c.scenario.Senders[0].Stream}}
	}
	var rogues []*audience.Viewer
	for i := c.shard.Index; i < f.Count && !c.gaveUp; i += c.shard.Count {
		rogue, err := c.audience.Add(c.spec(scenario.Visit{ID: firstRogueID + c.rogues + i, Group: &group}))
		if err != nil {
			return nil, err
		}
		rogues = append(rogues, rogue)
	}
	c.rogues += f.Count
	return func() error {
		for _, rogue := range rogues {
			rogue.Leave()
		}
		return nil
	}, nil
}

// cut parts the viewers from some edges, and from their front doors where those are known.
func (c *crowd) cut(edges []string, doorOf func(node string) string, way link.Direction) undo {
	set := func(way link.Direction) {
		for _, edge := range edges {
			c.audience.Cut(edge, doorOf(edge), way)
		}
	}
	set(cmp.Or(way, link.Both))
	return func() error { set(0); return nil }
}

// giveUp makes all viewers leave, and no more come.
func (c *crowd) giveUp() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.gaveUp = true
	c.audience.Dismiss()
}

func (c *crowd) close() *record.Record {
	c.audience.Close()
	health := c.audience.Health(fmt.Sprintf("audience-%d", c.shard.Index))
	if tardy := record.ToMillis(c.tardy); tardy > health.Lag {
		health.Lag, health.LagAt = tardy, c.judge.Clock(c.tardyAt)
	}
	return c.judge.Record(time.Now(), health)
}
