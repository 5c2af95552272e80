// Package check judges whether a fleet is ready for an event, by its nodes' reports. It does no I/O. See journal/checking-a-fleet.md.
package check

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ops/status"
)

// judge collects findings. Those with the same problem and remedy are one.
type judge struct {
	status.Fleet
	verdict status.Verdict
}

func (j *judge) note(fails bool, subject, problem, remedy string) {
	i := slices.IndexFunc(j.verdict.Findings, func(f status.Finding) bool { return f.Problem == problem && f.Remedy == remedy })
	if i < 0 {
		i, j.verdict.Findings = len(j.verdict.Findings), append(j.verdict.Findings, status.Finding{Fails: fails, Problem: problem, Remedy: remedy})
	}
	j.verdict.Findings[i].Subjects, j.verdict.Passes = append(j.verdict.Findings[i].Subjects, subject), j.verdict.Passes && !fails
}

func (j *judge) fail(subject, problem, remedy string) { j.note(true, subject, problem, remedy) }
func (j *judge) warn(subject, problem, remedy string) { j.note(false, subject, problem, remedy) }

const wholeFleet = "the fleet"

// Evidence is what has been gathered for a verdict, beside the fleet view.
type Evidence struct {
	Trails []status.Trail
	// Admissions has the answers of the edges, by name, for the view's programmes.
	Admissions map[string]status.Admission
	// Gone are the streams that have lost all their senders since the check began.
	Gone []string
}

// Judge fails a fleet that has a fault now, that one machine's loss would take off the air, or that has no room for so many viewers.
func Judge(view status.Fleet, viewers int, evidence Evidence) status.Verdict {
	j := &judge{view, status.Verdict{Passes: true, Findings: []status.Finding{}, Trails: append([]status.Trail{}, evidence.Trails...)}}
	for _, node := range view.Nodes {
		j.node(node)
	}
	j.layout()
	j.room(viewers, evidence.Admissions)
	for _, stream := range view.Streams("") {
		j.stream(stream)
	}
	for _, stream := range evidence.Gone {
		j.fail(stream, "it has lost all its senders during the check", "Look at its encoders.")
	}
	j.outages()
	for _, feed := range view.Feeds {
		if feed.State.Troubled() {
			j.fail(feed.Broadcast+"/"+feed.Stream, fmt.Sprintf("its feed at the gateway %s is %s", feed.Gateway, feed.State), cmp.Or(feed.Detail, "See that the gateway runs, and reaches a front door."))
		}
	}
	slices.SortStableFunc(j.verdict.Findings, func(a, b status.Finding) int { return cmp.Compare(fmt.Sprint(b.Fails), fmt.Sprint(a.Fails)) })
	return j.verdict
}

func (j *judge) node(n status.Node) {
	switch n.State {
	case status.Unreachable:
		j.fail(n.Name, "it does not answer", "Start it, or open its --link port. A node that is gone for good is forgotten an hour after it was lost.")
		return
	case status.Stopped:
		return
	case status.Unfed:
		j.fail(n.Name, "it is not ready, because it reaches no origin or has not caught up", "See that the origins and the voters run, and that UDP reaches their --link ports.")
	case status.Draining:
		j.warn(n.Name, "it is drained, and takes nobody", "Restart it or stop it.")
	case status.Ready:
	}
	for _, warning := range n.Warnings {
		j.fail(n.Name, warning, "Clear this warning. docs/run/monitoring.md and docs/troubleshooting.md say how.")
	}
	door, _ := url.Parse(n.HTTP) // its node has checked it
	if door != nil && door.Scheme == "http" && !isLoopback(door.Hostname()) {
		j.fail(n.Name, "its front door speaks plain HTTP, so no page on HTTPS can use it and tokens travel in the clear", "Give it a certificate, or the HTTPS address of its balancer as --url.")
	}
	if n.Has("edge") && n.Capacity == (status.Capacity{}) {
		j.warn(n.Name, "its link's capacity is not stated, so it finds that out from a crowd", "Give it --max-mbit and --max-packets, which `spillway calibrate` measures.")
	}
	if n.Setup == nil {
		return
	}
	if n.Setup.Voters < 3 {
		j.fail(n.Name, fewVoters, "Give every node the same three or five --voters.")
	}
	if n.Setup.Public {
		j.warn(n.Name, "anybody may watch at its front door", "Leave out --public, unless the event is free.")
	}
	if n.Has("edge") && n.Setup.NoMigration {
		j.warn(n.Name, "its sessions have no backups, so stock players stop if it fails", "Leave out --no-migration.")
	}
	if n.Has("edge") && n.Setup.ReserveEdges == 0 {
		j.warn(n.Name, "it keeps no room for the viewers of an edge that dies", "Give every edge --reserve-edges 1.")
	}
}

func isLoopback(host string) bool {
	address, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && address.IsLoopback()
}

func (j *judge) ready(role string) []status.Node {
	return slices.DeleteFunc(slices.Clone(j.Nodes), func(n status.Node) bool { return n.State != status.Ready || !n.Has(role) })
}

func (j *judge) layout() {
	for _, role := range []string{"origin", "edge"} {
		if len(j.ready(role)) < 2 {
			j.fail(wholeFleet, "it has fewer than two ready "+role+"s", "Start another node with --role "+role+", on another machine.")
		}
	}
	if len(j.ready("edge")) >= 2 && j.SurvivedDeaths == 0 {
		j.fail(wholeFleet, "the viewers would not all fit if one edge died", "Start more edges. A zone with --zone-only needs two of its own.")
	}
	if len(j.ready("packager")) == 1 {
		j.warn(wholeFleet, "it has only one ready packager, whose loss would stop HLS and recordings", "Start another node with --role packager, on another machine.")
	}
	if slices.ContainsFunc(j.Nodes, status.Node.OnLoopback) {
		j.warn(wholeFleet, "it runs on one machine's loopback, and is judged as if each node had a machine", "For an event, lay it out as docs/run/fleet.md says.")
	}
	if len(j.Releases) > 1 {
		j.warn(wholeFleet, "it runs several releases", "Finish the upgrade before the event (docs/run/upgrading.md). Until then its room is not known, and may be far less than --viewers counts.")
	}
	for _, loss := range j.ZoneLosses {
		if loss.Obstacle != "" {
			j.warn("zone "+cmp.Or(loss.Zone, "(none)"), "its loss would not be survived: "+loss.Obstacle, "Lay the zones out as docs/run/fleet.md says.")
		}
		if len(loss.Interrupted) > 0 && loss.Obstacle == "" {
			j.warn("zone "+cmp.Or(loss.Zone, "(none)"), "its loss would take a stream off the air until its encoder publishes again", "Give each stream a sender in two zones.")
		}
		if loss.LosesMajority {
			j.warn("zone "+cmp.Or(loss.Zone, "(none)"), "its loss would leave no majority of the voters, so nobody could be revoked", "Spread the voters over three zones.")
		}
	}
	if len(j.Senders) == 0 {
		j.warn(wholeFleet, "nobody is sending, so no encoder has been checked", "Start the event's encoders, and check again.")
	}
}

// room judges the edges as they are, and those that would be left without the machine that admits the most.
func (j *judge) room(viewers int, admissions map[string]status.Admission) {
	edges := j.ready("edge")
	if viewers == 0 || len(edges) < 2 {
		return
	}
	var now, afterDeath, largest int
	limits, afterDeathAt := map[signal.Limit]int{}, map[string]int{}
	for _, edge := range edges {
		admission, answered := admissions[edge.Name]
		if !answered {
			j.warn(edge.Name, "it has not said how many viewers it admits, so all its seats are counted, which may be too many", "Upgrade it, or check again.")
			admission = status.Admission{Now: edge.Seats, AfterDeath: edge.Seats}
		}
		if len(j.Senders) == 0 && edge.Capacity != (status.Capacity{}) {
			j.fail(edge.Name, "how many viewers its link carries is not known while nobody is sending", "Start the event's encoders, and check again.")
		}
		afterDeathAt[edge.Name] = admission.AfterDeath
		now, afterDeath = now+admission.Now, afterDeath+admission.AfterDeath
		limits[admission.Limit]++
	}
	for _, machine := range j.Machines() {
		admitted := 0
		for _, name := range machine {
			admitted += afterDeathAt[name]
		}
		largest = max(largest, admitted)
	}
	remedy := "Start more edges (docs/run/sizing.md)."
	if limits[signal.Bitrate]+limits[signal.Packets] > 0 {
		remedy += " Each viewer is taken to watch all of a broadcast's streams, on their best layers unless the edges have --when-full lower."
	}
	if left := afterDeath - largest; left < viewers && left <= now {
		j.fail(wholeFleet, fmt.Sprintf("without its largest edge it has room for %d of %d viewers", left, viewers), remedy)
	} else if now < viewers {
		j.fail(wholeFleet, fmt.Sprintf("beside its reserve it has room for %d of %d viewers", now, viewers), remedy)
	}
}

// outages takes each machine and each gateway away in turn. It leaves out what has failed for a simpler reason.
func (j *judge) outages() {
	failed := func(problem string) (subjects []string) {
		if i := slices.IndexFunc(j.verdict.Findings, func(f status.Finding) bool { return f.Problem == problem }); i >= 0 {
			subjects = j.verdict.Findings[i].Subjects
		}
		return subjects
	}
	gateways, told := j.GatewayOutages(), map[string]bool{}
	for _, gateway := range slices.Sorted(maps.Keys(gateways)) {
		for _, stream := range gateways[gateway] {
			told[stream] = true
			j.fail(stream, "all its senders that can carry it come from the gateway "+gateway+" or its machine", "Send it to a standby gateway on another machine too (docs/publish/rtmp-and-srt.md).")
		}
	}
	for _, names := range j.Machines() {
		outage, machine := j.Without(names), "the machine of "+strings.Join(names, " and ")
		for _, part := range outage.Lacks {
			if len(j.ready(part)) != 1 {
				j.fail(wholeFleet, "the loss of "+machine+" would leave it no "+part, "Start a node with one on another machine (docs/run/fleet.md).")
			}
		}
		for _, stream := range outage.Interrupted {
			if !told[stream] && !slices.Contains(failed(noStandby), stream) {
				j.fail(stream, "the loss of "+machine+" would leave it no sender with a picture", "Send a standby with a picture from another machine, to an origin on another machine (docs/publish/standby.md).")
			}
		}
		if outage.LosesMajority && failed(fewVoters) == nil {
			j.fail(wholeFleet, "the loss of "+machine+" would leave no majority of the voters", "Have three voters run, each on a machine of its own.")
		}
	}
}

const (
	noStandby = "it has no standby at another origin"
	fewVoters = "it has fewer than three voters, so one machine's loss can stop new tokens and keyframe requests"
)

func (j *judge) stream(stream status.Stream) {
	name := stream.Broadcast + "/" + stream.Name
	for _, s := range stream.Senders {
		for _, warning := range s.Warnings {
			j.fail(name, warning, "Change the encoder's settings (docs/publish/encoders.md).")
		}
		if s.Chosen {
			j.warn(name, "one of its senders has been chosen through the API, whatever the priorities say", "DELETE its on-air, unless you mean that.")
		}
	}
	i := slices.IndexFunc(stream.Senders, func(s status.Sender) bool { return s.State == signal.OnAir })
	if i < 0 {
		j.fail(name, "no sender is on air", "Look at its encoders, and at their lines in `spillway status`.")
		return
	}
	onAir := stream.Senders[i]
	if !slices.ContainsFunc(stream.Senders, func(s status.Sender) bool { return s.State == signal.StandingBy && s.Origin != onAir.Origin }) {
		j.fail(name, noStandby, "Publish it twice, each time with priority= and apart (docs/publish/standby.md).")
	}
	for _, standby := range Measurable(stream) {
		j.trail(name, onAir, standby)
	}
}

// Measurable returns a stream's standbys whose trail rests on what somebody has stated. The origins themselves measure a connection of the same encoder.
func Measurable(stream status.Stream) []status.Sender {
	return slices.DeleteFunc(slices.Clone(stream.Senders), func(s status.Sender) bool { return s.State != signal.StandingBy || s.TrailUnstated && !s.NeedsTrail })
}

const (
	// trailError is what a measured trail is seldom out by. A takeover allows more than that beyond the stated one.
	trailError = 200 * time.Millisecond
	// trailDrift is left for buffers that settle differently at the next start.
	trailDrift = 300 * time.Millisecond
	// needlessFreeze is how much too long a stated trail must be for a warning.
	needlessFreeze = 1500 * time.Millisecond
)

func (j *judge) trail(name string, onAir, standby status.Sender) {
	i := slices.IndexFunc(j.verdict.Trails, func(t status.Trail) bool { return t.Broadcast+"/"+t.Stream == name && t.Priority == standby.Rank() })
	if i < 0 || j.verdict.Trails[i].LagMS == nil {
		j.warn(name, "a standby's trail was not measured", "Unless it shows another scene, check again while the picture moves, or measure it by eye (docs/publish/standby.md).")
		if onAir.TrailUnstated && onAir.Priority != nil {
			j.warn(name, "the sender on air states no trail, so it cannot take the stream back from another encoder", "Give it trail= too.")
		}
		return
	}
	lag := time.Duration(*j.verdict.Trails[i].LagMS) * time.Millisecond
	for _, s := range []status.Sender{standby, onAir} {
		stated, remedy := time.Duration(s.StatedTrail)*time.Millisecond, fmt.Sprintf("Give it trail=%dms.", max(lag+trailDrift, 0).Round(100*time.Millisecond).Milliseconds())
		switch who := fmt.Sprintf("the sender of priority %d", s.Rank()); {
		case s.TrailUnstated && s.Priority != nil:
			j.note(s.NeedsTrail, name, who+" states no trail, so it cannot take the stream from another encoder that is working", remedy)
		case s.TrailUnstated:
		case lag > stated+trailError:
			j.fail(name, fmt.Sprintf("%s is %v late and states a trail of %v, so a takeover would repeat pictures", who, lag, stated), remedy)
		case stated > max(lag, 0)+needlessFreeze:
			j.warn(name, fmt.Sprintf("%s is %v late and states a trail of %v, so a takeover freezes for longer than it need", who, max(lag, 0), stated), remedy)
		}
		lag = -lag
	}
}
