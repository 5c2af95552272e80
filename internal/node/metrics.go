package node

import (
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade"
	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge"
	"spillway.example/spillway/internal/ops/audience"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/origin"
	"spillway.example/spillway/internal/rtc/transport"
	"spillway.example/spillway/internal/rtc/udp"
)

// metrics reads the roles' own counters when it is scraped, so the packet path
// pays nothing for it. No label names a viewer or another node; those that name
// a stream are bounded by origin.MaxSenders.
type metrics struct{ node *Node }

// Describe says nothing, which makes the collector an unchecked one: its series depend on the roles.
func (metrics) Describe(chan<- *prometheus.Desc) {}

func (m metrics) Collect(out chan<- prometheus.Metric) {
	n, s := m.node, series{out: out}
	if n.plan.Zone != "" {
		s = s.with("zone", n.plan.Zone)
	}
	s.with("version", n.self.Version).gauge("build_info", "Always 1.", 1)
	s.gauge("protocol_in_use", "The version of the protocol that the node writes to other nodes.", float64(n.ProtocolInUse()))
	current := n.state()
	for _, state := range []status.State{status.Ready, status.Unfed, status.Draining} {
		s.with("state", string(state)).gauge("state", "1 for the state that the node is in.", oneIf(state == current))
	}
	view := n.fleet.View()
	s.gauge("members", "Nodes that gossip reaches, this one included.", float64(len(view.Alive)))
	lost := slices.DeleteFunc(slices.Clone(view.Absent), func(member fleet.Member) bool { return member.Drained })
	s.gauge("members_absent", "Nodes that gossip has lost within the hour, but for those that were drained first.", float64(len(lost)))
	s.gauge("host_warnings", "Things that the host check would change.", float64(len(n.advice)))
	s.counter("log_dropped_lines_total", "Lines of the log that were dropped, because nothing read them.", n.machine.DroppedLogLines())
	s.gauge("certificate_bad", "1 if the door's certificate is out of date, does not name the host of --url, or cannot be had from its authority.", oneIf(len(n.certificateWarnings()) > 0))
	s.relay(n.relay)
	s.revocations(n.describeRevocations())
	s.gauge("revocation_store_bad", "1 if the node has not learnt who is revoked through the admin API, or cannot keep that on disk.", oneIf(len(n.revocationWarnings()) > 0))
	if n.sendsWebhooks() {
		s.webhooks(n.webhooks.Stats())
	}
	s.gauge("revocation_file_bad", "1 if the file of revocations cannot be read, or has a bad or doubtful line.",
		oneIf(slices.ContainsFunc(n.files, func(file *reloadable) bool { return file.name == revocationsFile && file.warning() != "" })))
	s.refusals("refusals_total", "Viewers' offers that this front door refused.", n.door.Refusals())
	s.refusals("sender_refusals_total", "Senders' offers that this front door refused.", n.door.SenderRefusals())
	s.broadcasts(n.register.Counts(mono.Now()), n.edge != nil)
	s.peaks(n.collector.Own(audience.Query{}))
	s.counter("session_log_lost_lines_total", "Lines of the session log that could not be written.", n.sessionLog.Lost())
	for stream, at := range n.signOffs.All() {
		s.with("stream", stream).gauge("stream_ended_timestamp_seconds", "When its sender ended it on purpose, if that was in the last two minutes.", float64(at)/1000)
	}
	var links udp.Stats
	for i, tree := range n.trees {
		s.with("role", string(n.plan.roles[i])).tree(tree.Stats(), tree.Busy())
		links = links.Add(tree.SocketStats())
	}
	s.with("port", "link").socket(links)
	if drops, err := n.countQueueDrops(); err == nil {
		s.with("port", "interface").counter("udp_send_drops_total", sendDropsHelp, drops)
	}
	if n.endpoint != nil {
		s.endpoint(n.endpoint.Stats())
		s.rings(n.rings)
	}
	var onAir []string
	if n.edge != nil {
		s.edge(n.edge.Stats())
		s.gauge("room", "Viewers at which newcomers are refused: by the seats, the reserve, the path or the processor.", float64(n.edge.Room()))
		s.gauge("demand_ratio", "What the edge's viewers want, as a share of what its seats, its path and its processor carry for newcomers.", n.edge.Demand())
		s.gauge("reserve_ratio", "The share of the edge's room that --reserve-edges keeps for viewers who fail over.", n.edge.Reserve())
		s.backups(n.backups.Stats())
		live, _, _ := n.liveStreams() // an unfed edge has none
		for _, stream := range live {
			if n.edge.OnAir(stream) {
				onAir = append(onAir, stream.String())
			}
		}
	}
	if n.origin != nil {
		for _, stream := range n.trees[0].Streams() {
			if stream.Unwatched {
				onAir = append(onAir, stream.ID.String())
			}
		}
	}
	slices.Sort(onAir)
	for _, stream := range slices.Compact(onAir) {
		s.with("stream", stream).gauge("stream_live", "1 for each stream whose frames reach this edge, or reach this origin while nobody watches.", 1)
	}
	if n.packager != nil {
		s.packager(n.packager.Stats())
	}
	if n.origin != nil {
		s.origin(n.origin.Stats())
		s.feeds(n.feeds.Feeds(time.Now()))
	}
}

func (s series) revocations(revoked status.Revocations) {
	s.gauge("revocations", "Holders and tokens that are shut out.", float64(revoked.Entries))
	digest, _ := strconv.ParseUint(revoked.Digest, 16, 64) // that of no entries is empty, and so 0
	s.gauge("revocations_digest", "The same where the same entries are in force.", float64(digest))
	s.gauge("revocations_modified_timestamp_seconds", "When they were last changed; 0 if never.", float64(max(revoked.Modified.UnixMilli(), 0))/1000)
}

func (s series) tree(stats cascade.Stats, busy time.Duration) {
	s.write(prometheus.CounterValue, "link_busy_seconds_total", "Time that the links have worked: that of the goroutine which runs them or of the average sender, whichever is busier.", busy.Seconds())
	parents := map[status.LinkState]int{status.Active: 0}
	for _, link := range stats.Parents {
		parents[link.State]++
	}
	for state, count := range parents {
		s.with("state", string(state)).gauge("parents", "Links to parents.", float64(count))
	}
	s.gauge("children", "Links to children.", float64(len(stats.Children)))
	s.gauge("streams", "Publications carried.", float64(len(stats.Streams)))
	s.counter("link_packets_received_total", "New packets from parents.", stats.ChunksReceived)
	s.counter("link_packets_sent_total", "First sends to children.", stats.ChunksSent)
	s.counter("link_repairs_asked_total", "Packets asked of parents again, seeding included.", stats.RepairsAsked)
	s.counter("link_repairs_sent_total", "Packets sent because a child asked.", stats.RepairsSent)
	s.counter("link_skips_total", "Times that repair failed and a stream skipped to a keyframe.", stats.Skips)
	s.counter("link_switches_total", "Changes of the feeding relay.", stats.Switches)
	s.counter("link_refusals_total", "Children turned away.", stats.Refusals)
	s.counter("link_malformed_total", "Authentic messages that could not be read.", stats.Malformed)
	s.counter("link_keyframe_requests_total", "Keyframe requests from below, before merging.", stats.KeyframeRequests)
}

const sendDropsHelp = `Datagrams that the kernel would not take. With port="interface": packets of any program that the machine's send queues dropped.`

// countQueueDrops returns how many packets the machine's send queues have dropped since the first call.
func (n *Node) countQueueDrops() (uint64, error) {
	if n.machine.Host.Simulated != nil {
		return 0, nil
	}
	return n.queueDrops.Count()
}

func (s series) socket(stats udp.Stats) {
	s.counter("udp_sends_total", "System calls that sent datagrams.", stats.Sends)
	s.counter("udp_sent_datagrams_total", "Datagrams sent.", stats.Datagrams)
	s.counter("udp_sent_bytes_total", "Bytes sent, without UDP and IP headers.", stats.Bytes)
	s.counter("udp_send_drops_total", sendDropsHelp, stats.SendDrops)
	s.counter("udp_receive_drops_total", "Datagrams lost to a full receive buffer.", stats.ReadDrops)
	s.gauge("udp_unsegmented", "1 if segmented sends were refused, or are turned off.", oneIf(stats.Unsegmented))
}

func (s series) endpoint(stats transport.Stats) {
	s.with("port", "media").socket(stats.Stats)
	s.gauge("sessions", "Senders' and viewers' sessions.", float64(stats.Sessions))
	s.gauge("shard_busy_ratio", "The share of its time that the busiest shard works.", stats.Busy)
	s.gauge("shard_lag_seconds", "How late the worst shard runs.", stats.Lag.Seconds())
}

func (s series) edge(stats edge.Stats) {
	s.gauge("viewers", "Seats taken.", float64(stats.Viewers))
	s.gauge("viewers_frozen", "Viewers whose main picture has stood still for 1.5 s, or lacks a keyframe, while its sender sends.", float64(stats.Frozen))
	s.standing(stats)
	s.gauge("viewers_too_thin", "Viewers whose link has no room for even the lowest layers.", float64(stats.TooThin))
	s.gauge("sessions_unconnected", "Viewers in a row who never connected, if there were five or more, and the last within 5 minutes.", float64(stats.Unconnected))
	s.gauge("seats", "The limit for newcomers.", float64(stats.Seats))
	s.gauge("lowered_viewers", "Viewers who get less than they asked for, because the edge is short of capacity.", float64(stats.Lowered))
	s.gauge("shared_bottlenecks", "Congested links in the network that some of the viewers share, such as one provider's.", float64(stats.Groups))
	s.gauge("shared_bottleneck_viewers", "Viewers who are paced, and may be lowered, for such a link.", float64(stats.Grouped))
	s.gauge("thinned_levels", "Temporal levels of video that all viewers go without, because the edge is short of capacity.", float64(stats.Thinning))
	s.gauge("keyframe_wait_seconds", "How long the last viewer's copy of a usual keyframe would wait if the path were full. It is reckoned from the keyframes' sizes until the path has been half full.", stats.KeyframeWait.Seconds())
	s.counter("shed_viewers_total", "Viewers sent away or paused, because not even the lowest layers fitted.", uint64(stats.Shed))
	s.counter("handed_over_viewers_total", "Viewers passed on to even out the load.", uint64(stats.HandedOver))
	s.gauge("send_limit_bits_per_second", "What sending is held to, by --max-mbit or by loss on the path; 0 if nothing.", zeroIfInfinite(stats.Path.Bits))
	s.gauge("send_limit_packets_per_second", "The same for packets in both directions, by loss on the path.", zeroIfInfinite(stats.Path.Packets))
	for layer, count := range stats.Layers {
		s.with("layer", strconv.Itoa(layer)).gauge("watched_streams", "Streams being sent to viewers; layer 0 is the lowest.", float64(count))
	}
	s.counter("viewer_repairs_total", "Packets sent to viewers again.", stats.Repairs)
	s.counter("viewer_keyframe_requests_total", "Keyframe requests from viewers.", stats.Requests)
	const firstFrame = "From an offer to its first frame leaving, over the latest joins of the last 5 minutes. A wait for a sender, or a mover's for a keyframe, does not count."
	s.with("quantile", "0.5").gauge("first_frame_seconds", firstFrame, stats.FirstFrameP50.Seconds())
	s.with("quantile", "0.99").gauge("first_frame_seconds", firstFrame, stats.FirstFrameP99.Seconds())
}

func zeroIfInfinite(x float64) float64 {
	if math.IsInf(x, 0) {
		return 0
	}
	return x
}

func (s series) refusals(name, help string, counts map[signal.Reason]uint64) {
	// Prometheus sees no rise in a counter whose first sample has risen already, so those that alert begin at zero.
	all := map[signal.Reason]uint64{signal.Full: 0, signal.Queued: 0, signal.Measuring: 0, signal.Busy: 0, signal.Unfed: 0, signal.Draining: 0, signal.Unavailable: 0}
	maps.Copy(all, counts)
	for reason, count := range all {
		s.with("reason", string(reason)).counter(name, help, count)
	}
}

func (s series) origin(stats origin.Stats) {
	s.gauge("sender_load_ratio", "The share that senders take of the processor time that the origin has for them. From 0.75 it refuses more.", stats.Load)
	s.counter("standbys_without_trail_total", "Standbys that were closed because they are another encoder than the sender on air, and state no trail.", stats.Dismissals)
	s.gauge("senders", "Connected senders.", float64(len(stats.Senders)))
	type setting struct {
		stream  string
		problem origin.Problem
	}
	harmful, written := map[setting]int{}, map[string]bool{}
	for i, sender := range stats.Senders {
		for _, warning := range sender.Warnings {
			harmful[setting{sender.Stream.String(), warning.Problem}]++
		}
		s := s.with("stream", sender.Stream.String())
		if i == 0 || sender.Stream != stats.Senders[i-1].Stream {
			s.gauge("standby_senders", "Senders that stand by, and can take over in time.", float64(stats.Standbys(sender.Stream)))
			s.gauge("spare_senders", "Those of them that are not twins of the sender on air, as a gateway's second session is.", float64(stats.Spares(sender.Stream)))
		}
		if sender.Rank.StandsBy {
			s = s.with("priority", strconv.Itoa(sender.Rank.Priority))
		}
		// Of senders that would have the same labels, the one on air comes first.
		if labels := strings.Join(s.values, " "); !written[labels] {
			written[labels] = true
			s.sender(sender)
		}
	}
	for setting, count := range harmful {
		s.with("stream", setting.stream).with("problem", string(setting.problem)).
			gauge("sender_warnings", "Tracks with a setting that hurts the event, a standby's included.", float64(count))
	}
}

func (s series) sender(stats origin.SenderStats) {
	s.gauge("sender_on_air", "1 if the sender that these series are of is on air.", oneIf(stats.State == signal.OnAir))
	s.gauge("sender_stalled", "1 if its picture has stopped, or the sound of one that has no picture.", oneIf(stats.State == signal.Stalled))
	s.counter("sender_keyframe_requests_total", "Keyframe requests passed to the sender.", stats.RequestsPassed)
	for rank, layer := range stats.Layers {
		s := s.with("layer", strconv.Itoa(rank))
		s.gauge("sender_bits_per_second", "A layer's bitrate.", float64(layer.Bitrate))
		s.gauge("sender_keyframe_bytes", "The size of a layer's latest keyframe.", float64(layer.KeyframeBytes))
		s.gauge("sender_keyframe_interval_seconds", "A layer's keyframe period.", layer.KeyframeInterval.Seconds())
		s.counter("sender_repaired_packets_total", "Packets that the sender sent again in time.", layer.Repaired)
		s.counter("sender_lost_packets_total", "Packets that were given up.", layer.Lost)
		s.counter("sender_skipped_frames_total", "Frames dropped because they or their chain were incomplete.", layer.Skipped)
	}
}

// series writes metrics that share some labels.
type series struct {
	out           chan<- prometheus.Metric
	names, values []string
}

func (s series) with(name, value string) series {
	return series{s.out, append(slices.Clip(s.names), name), append(slices.Clip(s.values), value)}
}

func (s series) gauge(name, help string, value float64) {
	s.write(prometheus.GaugeValue, name, help, value)
}

func (s series) counter(name, help string, value uint64) {
	s.write(prometheus.CounterValue, name, help, float64(value))
}

func (s series) write(kind prometheus.ValueType, name, help string, value float64) {
	s.out <- prometheus.MustNewConstMetric(prometheus.NewDesc("spillway_"+name, help, s.names, nil), kind, value, s.values...)
}

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}
