package run

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"spillway.example/spillway/internal/ops/launch"
	"spillway.example/spillway/lab/audience"
	"spillway.example/spillway/lab/record"
	"spillway.example/spillway/lab/scenario"
)

const (
	// logShare is the part of a machine's room for files that goes to its nodes' logs.
	logShare = 0.05
	// equalShare is the part of all machines' room that is shared equally. The rest follows their viewers, if the files are collected.
	equalShare = 0.1
	maxRoom    = 1 << 20
	maxNice    = 19
)

// Machine says which of a scenario's machines this one is. Its tags are for the kong flag parser.
type Machine struct {
	Host string `required:"" help:"This machine's host in the list."`
	Port uint16 `default:"8080" help:"The front door of a machine's first node. Each node takes six ports from its own."`
	Room int    `default:"60" placeholder:"MIB" help:"What the records and logs of all machines may take together."`
	// A Nice of 3 cuts the lab's lag by a third where it shares cores with the edges. It is off because the edges then wait longer for
	// a core. Set it when lags of just over the limit void a large run (journal/four-hundred-thousand.md).
	Nice int `placeholder:"N" help:"Run the nodes this much nicer than the lab, from 0 to 19."`

	collected bool // the first machine collects all files, so their shares need not be equal
	spinners  spinners
}

// Validate reports a room that could hold no record, or a niceness out of range.
func (m Machine) Validate() error {
	if m.Room < 1 || m.Room > maxRoom {
		return fmt.Errorf("--room must be from 1 to %d MiB", maxRoom)
	}
	if m.Nice < 0 || m.Nice > maxNice {
		return fmt.Errorf("--nice must be from 0 to %d", maxNice)
	}
	return nil
}

func (m Machine) unlisted() error {
	return fmt.Errorf("%q is not a host in the list of --machines", m.Host)
}

// room returns how many bytes the machine's record and logs may take.
func (m Machine) room(s *scenario.Scenario) float64 {
	share := 1 / float64(len(s.Machines))
	if m.collected {
		share = equalShare*share + (1-equalShare)*s.ShareOf(s.Machine(m.Host))
	}
	return float64(m.Room) * (1 << 20) * share
}

// OnMachine plays all that the scenario's list of machines puts on one of them: nodes, senders, viewers and their faults.
func OnMachine(ctx context.Context, s *scenario.Scenario, self Machine, local Local, start time.Time) (*record.Record, error) {
	if s.Machine(self.Host) == nil {
		return nil, self.unlisted()
	}
	if err := inTime(start); err != nil {
		return nil, err
	}
	ready, cancel := context.WithDeadlineCause(ctx, start, fmt.Errorf("the start time came; is the lab running on all %d machines?", len(s.Machines)))
	defer cancel()
	return onMachine(ctx, ready, s, self, local, func() (time.Time, error) { return start, nil })
}

// onMachine starts the machine's nodes, which must know the whole fleet before the context ready ends. It then asks when the run starts, and plays it.
func onMachine(ctx, ready context.Context, s *scenario.Scenario, self Machine, local Local, startTime func() (time.Time, error)) (*record.Record, error) {
	m := s.Machine(self.Host)
	layout, err := layOut(ctx, s, self)
	if err != nil {
		return nil, err
	}
	load, err := newLoad(m, layout.Self) // before the lab is confined to some of the cores
	if err != nil {
		return nil, err
	}
	// Dealing out a large audience takes seconds, which go by while the nodes find each other.
	visits := sync.OnceValue(func() []scenario.Visit { return s.VisitsOn(m) })
	if m.HasAudience() {
		go visits()
	}
	room := self.room(s)
	local.Layout, local.logLimit, local.nice = layout, int(logShare*room), self.Nice
	fleet, err := startFleet(ready, s, local)
	if err != nil {
		return nil, err
	}
	defer fleet.close()
	load.edgeCores, load.spinners = fleet.edgeCores, self.spinners
	var heap *audience.Heap
	if m.HasAudience() {
		heap = audience.PrepareHeap(min(len(visits()), s.Viewers), false, s.Duration)
		heap.Wait()
	}
	start, err := startTime()
	if err != nil {
		return nil, err
	}
	if heap != nil {
		audience.CollectOnlyWhenFull()
	}

	p := &play{scenario: s, start: start, fleet: fleet, load: load, progress: local.Progress}
	if err := p.openOn(ctx, m, visits, heap); err != nil {
		return nil, err
	}
	fmt.Fprintf(local.Progress, "ready %v before the start\n", time.Until(start).Round(time.Millisecond))
	r, err := p.run(ctx)
	if err != nil {
		return nil, err
	}
	for i := range r.Parts {
		r.Parts[i].Name = m.Host + " " + r.Parts[i].Name
	}
	if p.crowd != nil { // a hole at a witness would then be the machine's fault, not the edge's
		r.Parts[0].Dropped += load.backlogDropped
	}
	r.Machines = []record.Machine{load.close(r.Viewers)}
	s.AbridgeTo(r, int((1-logShare)*room))
	return r, nil
}

// layOut finds the machines' addresses, and lists one for each node.
func layOut(ctx context.Context, s *scenario.Scenario, self Machine) (*launch.Layout, error) {
	layout := &launch.Layout{Port: self.Port}
	for _, m := range s.Machines {
		found, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", m.Host)
		if err != nil {
			return nil, fmt.Errorf("the list of machines: %w", err)
		}
		// A machine's own name often stands for loopback as well.
		address := found[max(0, slices.IndexFunc(found, func(a netip.Addr) bool { return !a.IsLoopback() }))].Unmap()
		one := []netip.Addr{address}
		layout.Origins = append(layout.Origins, slices.Repeat(one, m.Origins)...)
		layout.Relays = append(layout.Relays, slices.Repeat(one, m.Relays)...)
		layout.Edges = append(layout.Edges, slices.Repeat(one, m.Edges)...)
		layout.Doors = append(layout.Doors, slices.Repeat(one, m.Doors)...)
		if m.Host == self.Host {
			layout.Self = address
		}
	}
	return layout, nil
}

// openOn starts the cast and the crowd, if the machine has them.
func (p *play) openOn(ctx context.Context, m *scenario.Machine, visits func() []scenario.Visit, heap *audience.Heap) (err error) {
	s, f := p.scenario, p.fleet
	if m.HasAudience() {
		near, far := s.DoorsOf(m)
		server := Server{Doors: f.doorsOf(near), farDoors: f.doorsOf(far), confined: s.Layout.Confined, Broadcast: broadcast, Token: f.ViewToken}
		shard := shardOf(s, m)
		shard.heap = heap
		if p.crowd, err = startCrowd(s, server, p.start, visits(), shard); err != nil {
			return err
		}
	}
	if m.Senders {
		server := Server{Doors: f.doors(scenario.Origin), Broadcast: broadcast, Token: f.PublishToken}
		if p.cast, err = startCast(ctx, s, server, p.start); err != nil && p.crowd != nil {
			p.crowd.close()
		}
	}
	return err
}

// doorsOf returns the front doors of the named nodes.
func (f *fleet) doorsOf(nodes []string) (doors []string) {
	for _, node := range nodes {
		doors = append(doors, f.door(node))
	}
	return doors
}

// shardOf numbers a machine among those that have an audience.
func shardOf(s *scenario.Scenario, m *scenario.Machine) (shard Shard) {
	for i := range s.Machines {
		if &s.Machines[i] == m {
			shard.Index = shard.Count
		}
		if s.Machines[i].HasAudience() {
			shard.Count++
		}
	}
	return shard
}
