package node

import (
	"fmt"
	"hash/crc32"
	"math"
	"os"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade"
	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/voting"
	"spillway.example/spillway/internal/edge"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/ops/admin"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/origin"
)

func (n *Node) state() status.State {
	switch {
	case n.drain.begun.Load():
		return status.Draining
	case !n.fed(), n.origin != nil && !n.collector.CaughtUp():
		return status.Unfed
	case n.servesOnlyByItsDoor() && n.refusesViewers():
		return status.Unfed
	default:
		return status.Ready
	}
}

// servesOnlyByItsDoor reports whether the node is of no use while it accepts no token. One with other roles serves the clients of other doors.
func (n *Node) servesOnlyByItsDoor() bool {
	return !slices.ContainsFunc([]fleet.Role{fleet.Origin, fleet.Relay, fleet.Edge}, n.plan.has)
}

// fed reports whether the node has its place in the trees that carry media and loads.
func (n *Node) fed() bool {
	return !slices.ContainsFunc(n.trees, func(tree *cascade.Node) bool { return !tree.Ready() || tree.Warming() }) && n.survey.Loads().Ready()
}

// report describes the node for the fleet view.
func (n *Node) report() status.Node {
	report := admin.BlankReport(n.self, n.state())
	report.ProtocolInUse = n.ProtocolInUse()
	report.Warnings = append(report.Warnings, n.advice...)
	if n.origin != nil && mono.Now().Sub(n.startedAt) >= voting.SettleWithin {
		report.Warnings = append(report.Warnings, n.voting.Warnings()...)
	}
	report.Warnings = append(report.Warnings, n.recordingWarnings()...)
	report.Warnings = append(report.Warnings, slices.Concat(n.sessionLog.Warnings(), n.revocationWarnings(), n.webhookWarnings(), n.messageWarnings())...)
	report.Warnings = slices.Concat(report.Warnings, n.certificateWarnings(), n.secretWarnings(), n.relayWarnings(), n.hlsAddressWarnings(), n.usageWarnings())
	report.Revocations = n.describeRevocations()
	report.StrandedByRestart = (!n.plan.NoDoor || n.fleet.Voters().Self() >= 0) && n.revocations.StrandedByRestart()
	for _, file := range n.files {
		if warning := file.warning(); warning != "" {
			report.Warnings = append(report.Warnings, warning)
		}
	}
	if err := n.fleet.Mismatch(); err != nil {
		report.Warnings = append(report.Warnings, err.Error())
	}
	if !n.fleet.Joined() && !n.fleet.Foreign() {
		report.Warnings = append(report.Warnings, "no other node of --join has answered since it started")
	}
	if n.fleet.Foreign() {
		report.Warnings = append(report.Warnings, "a node of --join answers under another secret, so this one does not serve: give all nodes the same")
	} else if n.fleet.Joined() && !n.fleet.ReachesMajority() {
		report.Warnings = append(report.Warnings, "it reaches no majority of the voters, and so may say `unavailable` in place of `not-live` and `unauthorized`: check that they run, with this secret")
	}
	if n.fleet.Contested() {
		report.Warnings = append(report.Warnings, "another node has its name, or had it until just now: give each its own with --name")
	}
	if dropped := n.machine.DroppedLogLines(); dropped > 0 {
		report.Warnings = append(report.Warnings, fmt.Sprintf("%d lines of its log were dropped, because nothing read them", dropped))
	}
	if len(n.trees) > 0 {
		highest := n.trees[0].Stats()
		report.Children, report.RequestsReceived = len(highest.Children), highest.KeyframeRequests
	}
	for _, tree := range n.trees {
		for _, link := range tree.Stats().Parents {
			report.Parents = append(report.Parents, status.ParentLink{
				Name: link.Name, State: link.State, RTT: milliseconds(link.RTT), Repairs: link.Repairs,
			})
		}
	}
	if n.edge != nil {
		stats := n.edge.Stats()
		report.Audience, report.RequestsReceived = describeAudience(stats), stats.Requests
		report.Demand, report.Reserve = n.edge.Demand(), n.edge.Reserve()
		report.Withheld, report.Full = stats.Seats-n.edge.Room(), n.edge.Full()
		if stats.Unconnected > 0 {
			report.Warnings = append(report.Warnings, fmt.Sprintf("its last %d viewers never connected: check --announce, and that its --media port is open", stats.Unconnected))
		}
		report.Warnings = append(report.Warnings, standingWarnings(stats.Health)...)
		backups := n.backups.Stats()
		report.Covered, report.CoveredInInterim, report.CoveredAbroad = backups.Covered, backups.CoveredInInterim, backups.CoveredAbroad
		report.Stock = status.Stock{Uncovered: max(stats.Stock-backups.CoveredStock, backups.Stranded), Stranded: backups.Stranded}
		report.Room, report.Capacity = n.describeRoom(stats), status.Capacity{Mbit: n.plan.MaxMbit, Packets: n.plan.MaxPackets}
	}
	if n.origin != nil {
		requests := map[media.StreamID]uint64{}
		for _, stream := range n.trees[0].Streams() {
			requests[stream.ID] = stream.Requests
		}
		stats := n.origin.Stats()
		for _, sender := range stats.Senders {
			report.Senders = append(report.Senders, n.describeSender(sender, requests[sender.Stream]))
		}
		for _, standby := range stats.Dismissed {
			report.Warnings = append(report.Warnings, fmt.Sprintf("it has lately closed the standby of %s with priority %d, which is another encoder and stated no trail: "+
				"give it trail= with the most by which it can be later than the sender on air", standby.Stream, standby.Priority))
		}
	}
	report.Refusals, report.ZoneOnly = n.door.Refusals(), n.plan.ZoneOnly
	report.Records, report.RecordingFails = n.plan.recorded(), n.packager != nil && n.packager.RecordingFails()
	if n.packager != nil {
		report.Ordered, report.Spooled = n.packager.Ordered(), n.packager.Unfinished()
	}
	report.Feeds = n.feeds.Feeds(time.Now())
	report.Setup = &status.Setup{Voters: len(n.fleet.Voters()), ReserveEdges: n.plan.ReserveEdges, Public: n.plan.Public, NoMigration: n.plan.NoMigration}
	for _, voter := range n.fleet.Voters() {
		if voter.Name != "" {
			report.Setup.VoterNames = append(report.Setup.VoterNames, voter.Name)
		}
	}
	if report.KnownAs = n.machineNames(); n.relay != nil {
		report.Relayed, _ = n.relay.Relays()
	}
	report.Absent = len(n.fleet.View().Absent)
	report.Drained = report.State == status.Draining && report.Empty() && n.backups.Idle() && n.drain.handedOver.Load()
	return report
}

// machineNames returns what a gateway or an encoder on the node's machine would be known by.
func (n *Node) machineNames() (names []string) {
	if name, err := os.Hostname(); err == nil && n.machine.Host.Simulated == nil {
		names = append(names, name)
	}
	for _, address := range n.plan.announce {
		names = append(names, address.Unmap().String())
	}
	return names
}

func describeAudience(stats edge.Stats) status.Audience {
	return status.Audience{
		Viewers: stats.Viewers, Seats: stats.Seats, Frozen: stats.Frozen, TooThin: stats.TooThin, Layers: stats.Layers, ViewerRepairs: stats.Repairs,
		BelowBest: stats.BelowBest, Leaving: stats.Leaving,
		FirstFrame: status.Percentiles{P50: milliseconds(stats.FirstFrameP50), P99: milliseconds(stats.FirstFrameP99)},
	}
}

// mostExtrapolated is how many times its audience an edge's measure of its room is trusted to. A few viewers seem to cost far more than they do.
const mostExtrapolated = 4

func (n *Node) describeRoom(stats edge.Stats) (room status.Room) {
	limit := func(rate float64) int {
		if math.IsInf(rate, 1) {
			return 0
		}
		return int(math.Ceil(rate))
	}
	room.MoverSeats = stats.MoverSeats
	room.LowestBitrate, room.MostBitrate = int(stats.Lowest.Bits), limit(stats.MoversPath.Bits)
	room.WantedBitrate = int(stats.Wanted.Bits)
	room.LowestPackets, room.MostPackets = int(stats.Lowest.Packets), limit(stats.MoversPath.Packets)
	if stats.MostViewers <= mostExtrapolated*stats.Viewers {
		room.MostViewers = max(stats.MostViewers, stats.Viewers)
	}
	return room
}

func (n *Node) describeSender(stats origin.SenderStats, requests uint64) status.Sender {
	sender := status.Sender{
		Broadcast: stats.Stream.Broadcast, Stream: stats.Stream.Stream, Origin: n.plan.Name, Codec: stats.Codec.String(),
		Holder: stats.Holder.String(), Address: stats.Address.String(),
		State: stats.State, Quiet: milliseconds(stats.QuietFor), RequestsPassed: stats.RequestsPassed, Repairs: stats.Repairs, Layers: []status.Layer{}, Warnings: []string{},
	}
	sender.SlowToStart, sender.Chosen = stats.SlowToStart(), n.origin.Chosen(stats)
	if stats.Rank.StandsBy {
		sender.Priority = &stats.Rank.Priority
	}
	sender.Trail, sender.TrailUnstated = milliseconds(stats.Trail), !stats.Rank.Trail.Stated
	sender.AudioBitrate, sender.AudioPackets, sender.Twins = stats.Audio.Bitrate, stats.Audio.Packets, status.NoTwins
	if twins := stats.Rank.Twins; twins != "" { // whoever knew the name itself could pass for that encoder
		sender.Twins = fmt.Sprintf("%08x", crc32.ChecksumIEEE([]byte(twins)))
	}
	sender.StatedTrail = stats.Rank.Trail.Length.Milliseconds()
	if stats.State == signal.OnAir {
		sender.RequestsReceived = requests
	}
	for _, layer := range stats.Layers {
		sender.Layers = append(sender.Layers, status.Layer{Width: layer.Width, Height: layer.Height, Bitrate: layer.Bitrate, Packets: layer.Packets, KeyframeBytes: layer.KeyframeBytes})
		if layer.Codec != 0 {
			sender.Layers[len(sender.Layers)-1].Codec = layer.Codec.String()
		}
	}
	for _, warning := range stats.Warnings {
		sender.Warnings, sender.NeedsTrail = append(sender.Warnings, warning.Text), sender.NeedsTrail || warning.Problem == origin.NeedsTrail
	}
	return sender
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
