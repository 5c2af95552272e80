package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/lab/link"
)

const (
	maxViewers   = 10_000_000
	maxNodes     = 10_000
	maxProcesses = 100
	maxDuration  = 24 * time.Hour
	// minInterval keeps a repeated fault from becoming a busy loop.
	minInterval = 10 * time.Millisecond

	eachEdge = "each"
)

// place is a part of the file, and the list to which its problems are added.
type place struct {
	node     *yaml.Node
	present  bool
	problems *[]error
}

// key returns the place of a key's value or, if the file lacks the key, the enclosing place.
func (p place) key(name string) place {
	for i := 0; p.present && p.node.Kind == yaml.MappingNode && i < len(p.node.Content); i += 2 {
		if p.node.Content[i].Value == name {
			return place{p.node.Content[i+1], true, p.problems}
		}
	}
	return place{p.node, false, p.problems}
}

func (p place) item(i int) place {
	if p.present && i < len(p.node.Content) {
		return place{p.node.Content[i], true, p.problems}
	}
	return place{p.node, false, p.problems}
}

// require notes a problem here unless the condition holds.
func (p place) require(holds bool, format string, args ...any) {
	if !holds {
		p.report(fmt.Errorf(format, args...))
	}
}

func (p place) report(err error) {
	if err != nil {
		*p.problems = append(*p.problems, atLine(p.node, err))
	}
}

// whole refuses a fraction where a count belongs. The decoder would round it down in silence, and read 5.000 as 5.
func (p place) whole(keys ...string) {
	for _, key := range keys {
		if value := p.key(key); value.present {
			value.require(value.node.ShortTag() != "!!float", "%s: %q is not a whole number such as 5000", key, value.node.Value)
		}
	}
}

// validate reports every problem, each with its line.
func (s *Scenario) validate(root *yaml.Node) error {
	var problems []error
	file := place{root, true, &problems}.item(0)
	file.whole("viewers", "seed", "audience_processes")
	file.key("duration").require(s.Duration >= shortestStay && s.Duration <= maxDuration, "duration must be from %v to %v", shortestStay, maxDuration)
	file.key("viewers").require(s.Viewers >= 1 && s.Viewers <= maxViewers, "viewers must be from 1 to %d", maxViewers)
	s.validateFleet(file.key("fleet"))
	if len(problems) > 0 { // all else is measured against these
		return errors.Join(problems...)
	}
	s.validateSenders(file.key("senders"))
	s.validateGroups(file.key("groups"))
	s.validateMatches(file.key("matches"))
	s.validateTimes(file)
	for i := range s.Faults {
		s.validateFault(file.key("faults").item(i), i)
	}
	if at := file.key("audience_processes"); at.present && len(problems) == 0 {
		at.require(s.AudienceProcesses >= 1 && s.AudienceProcesses <= maxProcesses, "audience_processes must be from 1 to %d", maxProcesses)
		at.require(!s.Fleet.HTTPS, "https cannot go with audience_processes")
		at.report(s.FitsAudiences())
	}
	for _, name := range slices.Sorted(maps.Keys(s.Limits)) {
		file.key("thresholds").key(name).report(s.Thresholds.Set(name, s.Limits[name]))
	}
	return errors.Join(problems...)
}

func (s *Scenario) validateFleet(at place) {
	f := s.Fleet
	at.whole("origins", "relays", "edges", "doors", "edge_cores", "edge_packets")
	if min(f.Origins, f.Edges) < 1 || min(f.Relays, f.Doors) < 0 || max(f.Origins, f.Relays, f.Edges, f.Doors) > maxNodes {
		at.report(fmt.Errorf("a fleet needs an origin and an edge, and has at most %d nodes in a tier", maxNodes))
		return
	}
	seen := map[string]bool{}
	for _, role := range Tiers {
		names := f.Names(role)
		at.key("names").require(len(names) == f.Size(role), "there are %d names for the machines' %d %ss", len(names), f.Size(role), role)
		for _, name := range names {
			at.key("names").require(signal.CheckName("node", name) == nil && !seen[name], "%q cannot be a node's name, or is used twice", name)
			seen[name] = true
		}
	}
	at.key("idle_edge").require(!f.IdleEdge || s.Machines == nil && f.Edges > 1, "idle_edge needs another edge, and the whole fleet on one machine")
	at.require(!f.HTTPS || s.Machines == nil, "https needs the whole fleet on one machine")
	for i := range s.Machines {
		if m := &s.Machines[i]; s.Layout.Confined && f.Doors > 0 && m.HasAudience() {
			near, _ := s.DoorsOf(m)
			at.require(f.Zone(near[0]) == m.Zone, "the viewers on %s are confined, so the list of machines needs a door there or in its zone", m.Host)
		}
	}
	at.key("edge_packets").require(f.EdgePackets >= 0, "edge_packets cannot be negative")
	at.key("edge_cores").require(f.EdgeCores >= 0, "edge_cores cannot be negative")
	at.key("edge_shards").require(f.EdgeShards >= 0, "edge_shards cannot be negative")
	at.key("edge_shards").require(f.EdgeShards == 0 || f.EdgeCores == 0, "give edge_cores or edge_shards, not both")
	at.key("edge_rate").require(f.EdgeRate == 0 || f.EdgeRate >= link.Mbit, "edge_rate must be 1Mbit or more")
	at.key("rsa").require(f.HTTPS || !f.RSA, "rsa needs https")
	if path := at.key("edge_path"); path.present {
		path.whole("packets")
		path.require(f.EdgePath.Limits() && f.EdgePath.Packets >= 0, "edge_path needs a rate, or packets a second")
		path.report(link.Settings{Queue: f.EdgePath.Queue}.Validate())
	}
	if shaped := at.key("edge_link"); shaped.present || f.EdgeLink.Rate != 0 {
		shaped.require(f.EdgeLink.Rate >= 10*link.Mbit, "edge_link needs a rate of 10Mbit or more")
		shaped.require(s.Machines == nil && !f.EdgePath.Limits(), "edge_link needs the whole fleet on one machine, and cannot go with edge_path")
		shaped.require(!f.EdgeLink.Stated || !at.key("edge_rate").present, "a stated edge_link is the edge_rate, so give only one")
		shaped.report(link.Settings{Queue: f.EdgeLink.Queue}.Validate())
	}
	if f.Link != nil {
		at.key("link").report(f.Link.Validate())
	}
	if f.ZoneLink != nil {
		at.key("zone_link").report(f.ZoneLink.Validate())
		at.key("zone_link").require(len(f.Zones) > 1, "zone_link needs two zones or more")
	}
	for pair, settings := range f.ZonePairs {
		here := at.key("zone_pairs").key(pair)
		here.require(f.isZonePair(pair), "%q is not two of the fleet's zones, joined by a hyphen", pair)
		if settings != nil {
			here.report(settings.Validate())
		}
	}
	for node := range f.Clocks {
		s.requireNode(at.key("clocks").key(node), node)
	}
}

func (s *Scenario) requireNode(at place, node string) {
	at.require(s.Fleet.RoleOf(node) != "", "the fleet has no node called %q", node)
}

func (s *Scenario) validateSenders(at place) {
	for i, sender := range s.Senders {
		at.item(i).report(sender.Validate())
		at.item(i).require(s.Sender(sender.Stream) == &s.Senders[i], "two senders send %q", sender.Stream)
	}
}

func (s *Scenario) requireLayer(at place, stream string, layer int) {
	at.whole("layer")
	if sender := s.Sender(stream); sender == nil {
		at.report(fmt.Errorf("no sender sends %q", stream))
	} else {
		at.require(layer >= 0 && layer < len(sender.Layers), "%s has layers 0 to %d", stream, len(sender.Layers)-1)
	}
}

func (s *Scenario) validateGroups(at place) {
	var total link.Share
	names := map[string]bool{}
	for i, g := range s.Groups {
		here := at.item(i)
		here.whole("count")
		here.require(g.Name != "" && !names[g.Name], "each group needs a name of its own")
		here.require((g.Share > 0) != (g.Count > 0) && g.Count >= 0 && g.Count <= maxViewers, "a group needs either a share or a count")
		here.require(len(g.Watch) > 0 || g.Matches, "a group needs something to watch")
		here.key("matches").require(!g.Matches || len(g.Watch) == 0 && s.Matches != nil, "a group that watches matches needs the scenario to have some, and can watch nothing else")
		for j, watch := range g.Watch {
			s.requireLayer(here.key("watch").item(j), watch.Stream, watch.Layer)
			line, sender := here.key("watch").item(j), s.Sender(watch.Stream)
			line.whole("height")
			line.require(watch.Height >= 0, "a height cannot be negative")
			line.require(!watch.Paused || !g.Witness && sender != nil && sender.Audio > 0, "a paused stream needs audio, and cannot be a witness's")
		}
		here.key("link").report(g.Link.Validate())
		perfect := g.Link.Loss+g.Link.Reorder+g.Link.Duplicate == 0 && g.Link.Rate == 0 && g.Link.Cut == 0 && len(g.Link.Drop) == 0
		here.key("link").require(perfect || !g.Witness, "a witness's link may have a delay, but no loss, reordering, duplicates or rate")
		here.require(!g.Witness || !s.Fleet.EdgePath.Limits(), "an edge_path loses packets, so there can be no witnesses behind it")
		here.key("conduct").require(g.Conduct.Judged(), "viewers who %v are not judged; add them with the misbehave fault", g.Conduct)
		here.key("feedback").require(g.Feedback == 0 || g.Feedback >= minInterval, "feedback must be at least %v", minInterval)
		if g.Edge != "" && g.Edge != eachEdge {
			s.requireNode(here.key("edge"), g.Edge)
		}
		total, names[g.Name] = total+g.Share, true
	}
	requireWhole(at, "groups", total)
}

func requireWhole(at place, what string, total link.Share) {
	at.require(math.Abs(float64(total)-1) < 1e-9, "the shares of the %s add up to %v, not 100%%", what, total)
}

func (s *Scenario) validateTimes(file place) {
	var total link.Share
	for i, w := range s.Arrivals {
		last := max(s.Duration-shortestStay, s.Duration/4)
		file.key("arrivals").item(i).require(0 <= w.From && w.From <= w.To && w.To <= last,
			"a wave must run forwards and end by %v, so that its first frames can be judged", last)
		file.key("arrivals").item(i).require(w.Leave == 0 || (w.Leave >= w.To+shortestStay && w.Leave <= s.Duration),
			"a wave may leave from %v after its last arrival to the end of the run", shortestStay)
		total += w.Share
	}
	file.key("kickoff").require(s.Kickoff == 0 || s.Kickoff > 0 && s.Kickoff <= s.Duration-shortestStay && s.Matches == nil,
		"the kickoff must come %v before the end or earlier, and cannot go with matches", shortestStay)
	requireWhole(file.key("arrivals"), "arrivals", total)
	file.key("churn").require(s.Churn.Share == 0 || (s.Churn.Stay >= shortestStay && s.Churn.Stay <= maxDuration),
		"churn needs a stay from %v to %v", shortestStay, maxDuration)
	if r := s.Random; r != nil {
		file.key("random").require(0 <= r.From && r.From < r.To && r.To < s.Duration, "random faults need from and to, within the run")
		file.key("random").require(r.Gap >= time.Second && r.Gap <= s.Duration, "random faults need a gap from 1s to the run's duration")
		file.key("random").require(0 <= r.SecondWithin && r.SecondWithin <= r.Gap/2, "second_within can be half the gap at most")
	}
}

func (s *Scenario) validateFault(at place, index int) {
	f := &s.Faults[index]
	if !validateForm(at, f.Do) {
		return
	}
	at.whole("count")
	at.key("at").require(f.At >= 0 && f.At < s.Duration, "the fault lies outside the run")
	at.key("at").require(index == 0 || f.At >= s.Faults[index-1].At, "faults must be in order of time")
	at.key("for").require(f.For > 0 || !at.key("for").present, "for must be positive")
	at.key("every").require(f.Every >= minInterval || !at.key("every").present, "every must be at least %v", minInterval)
	at.key("link").report(f.Link.Validate())
	at.report(link.Settings{Loss: f.Loss, Burst: f.Burst}.Validate())
	if f.Do == Misbehave {
		at.key("conduct").require(!f.Conduct.Judged(), "%v is no misbehaviour; give it to a group", f.Conduct)
		at.key("count").require(f.Count > 0 && f.Count <= maxViewers, "count must be from 1 to %d", maxViewers)
	}
	if f.Do == DegradeViewers {
		ordinary := slices.ContainsFunc(s.Groups, func(g Group) bool { return g.Name == f.Group && !g.Witness })
		at.key("group").require(ordinary, "%q is not a group, or is one of witnesses", f.Group)
	}
	if f.Stream != "" {
		s.requireLayer(at, f.Stream, f.Layer)
	} else if f.Do == StopLayer {
		for _, sender := range s.Senders {
			s.requireLayer(at, sender.Stream, f.Layer)
		}
	}
	if at.key("target").present {
		s.validateTarget(at, index)
	}
	if f.Do.FromOutside() {
		s.validateFromOutside(at.key("target"), f)
	}
}

// validateForm checks that a fault has the keys that its action needs, and no others.
func validateForm(at place, action Action) bool {
	form, known := forms[action]
	if !known {
		at.key("do").report(fmt.Errorf("%q is not one of the actions %v", action, slices.Sorted(maps.Keys(forms))))
		return false
	}
	needs := strings.Fields("at do " + form.needs)
	for _, key := range needs {
		at.require(at.key(key).present && at.key(key).node.ShortTag() != "!!null", "%s needs %q", action, key)
	}
	for i := 0; i < len(at.node.Content); i += 2 {
		key := at.node.Content[i].Value
		at.key(key).require(slices.Contains(needs, key) || slices.Contains(strings.Fields(form.takes), key), "%s does not take %q", action, key)
	}
	return true
}

func (s *Scenario) validateTarget(fault place, index int) {
	f, at := &s.Faults[index], fault.key("target")
	if f.Target.Choice == Same {
		for _, earlier := range s.Faults[:index] {
			if earlier.Target.Choice != Nobody {
				f.Target.Role, f.Target.Count = earlier.Target.Hits(s.Fleet)
			}
		}
	}
	for _, node := range f.Target.Nodes {
		role := s.Fleet.RoleOf(node)
		if role == "" {
			s.requireNode(at, node)
			return
		}
		f.Target.Role = cmp.Or(f.Target.Role, role)
		at.require(role == f.Target.Role, "the nodes of one target must have one role")
		at.require(role != Origin || f.Target.Choice == Named, "an origin has no parent")
	}
	role, count := f.Target.Hits(s.Fleet)
	at.require(count > 0 && count <= s.Fleet.Size(role), "%q does not fit this fleet, or follows no other target", f.Target)
	if f.Do == Cut || f.Do == Degrade {
		sides := map[Role][]Side{Origin: {FromChildren}, Relay: {FromParents, FromChildren}, Edge: {FromParents}}[role]
		if f.Do == Cut && role == Edge {
			sides = append(sides, FromViewers)
		}
		if f.Do == Cut && f.Way == 0 {
			sides = append(sides, FromPeers)
		}
		fault.key("from").require(slices.Contains(sides, f.From), "for this target, from must be one of %v", sides)
	}
}
