package check

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Unit says how a figure is written.
type Unit string

// The units of figures.
const (
	Count        Unit = "count"
	Ratio        Unit = "ratio"
	Share        Unit = "share" // held as a fraction, written as a percentage
	Milliseconds Unit = "ms"
)

// Format writes a value in this unit.
func (u Unit) Format(value float64) string {
	switch u {
	case Share:
		return strconv.FormatFloat(100*value, 'f', 2, 64) + "%"
	case Milliseconds:
		return fmt.Sprintf("%.0f ms", value)
	case Ratio:
		return fmt.Sprintf("%.3f", value)
	default:
		return fmt.Sprintf("%.0f", value)
	}
}

func (u Unit) parse(text string) (float64, error) {
	if u == Milliseconds {
		d, err := time.ParseDuration(text)
		if err != nil || d < 0 {
			return 0, fmt.Errorf("%q is not a time such as 500ms or 2.5s", text)
		}
		return float64(d) / float64(time.Millisecond), nil
	}
	number, percent := strings.CutSuffix(text, "%")
	value, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
	sound := err == nil && value >= 0 && !math.IsInf(value, 0)
	switch {
	case u == Share && (!sound || !percent):
		return 0, fmt.Errorf("%q is not a percentage such as 99.5%%", text)
	case u == Share:
		return value / 100, nil
	case !sound || percent:
		return 0, fmt.Errorf("%q is not a number such as 1.15", text)
	}
	return value, nil
}

// Figure is one measurement, and the threshold that it was held to, if any.
type Figure struct {
	Name      string   `json:"name"`
	Label     string   `json:"label"`
	Unit      Unit     `json:"unit"`
	AtLeast   bool     `json:"at_least,omitempty"` // its threshold is a floor, not a ceiling
	Value     *float64 `json:"value"`              // nil if the run did not measure it
	Threshold *float64 `json:"threshold,omitempty"`
	Missed    bool     `json:"missed,omitempty"`
}

// catalogue lists every figure, in the order of a report.
var catalogue = []Figure{
	{Name: "viewers", Label: "Viewers who tried", Unit: Count, AtLeast: true},
	{Name: "seated", Label: "Most viewers seated at once", Unit: Count, AtLeast: true},
	{Name: "clean", Label: "Clean viewers", Unit: Share, AtLeast: true},
	{Name: "clean_admitted", Label: "Clean viewers among those not refused", Unit: Share, AtLeast: true},
	{Name: "clean_before_surge", Label: "Clean viewers among those who came before the busiest 10 s of joins", Unit: Share, AtLeast: true},
	{Name: "kept_picture", Label: "Of those, the viewers whose picture then never stood for over 1 s", Unit: Share, AtLeast: true},
	{Name: "kept_picture_3s", Label: "The same for over 3 s", Unit: Share, AtLeast: true},
	{Name: "frames_held", Label: "Frames delivered in 5 s over their peak so far, least until a crowd leaves", Unit: Share, AtLeast: true},
	{Name: "admits_again", Label: "Time that the fleet still said full after an overload's end", Unit: Milliseconds},
	{Name: "clean_per_core", Label: "Clean viewers at once, per core given to edges", Unit: Count, AtLeast: true},
	{Name: "clean_per_gbit", Label: "Clean viewers at once, per Gbit/s of the surviving edges' links", Unit: Count, AtLeast: true},
	{Name: "clean_per_gbit_sent", Label: "The same per Gbit/s sent, busiest 5 s, by the witnesses' overhead", Unit: Count, AtLeast: true},
	{Name: "link_in_use", Label: "Share of those links in use, busiest 5 s, by the kernel's count", Unit: Share, AtLeast: true},
	{Name: "link_overflows", Label: "Sends that overflowed those links' queues", Unit: Count},
	{Name: "bytes_of_full", Label: "Bytes delivered, over those due if no player were small or hidden", Unit: Share},
	{Name: "full_bitrate", Label: "Viewers who got 90% of their due bitrate", Unit: Share, AtLeast: true},
	{Name: "bitrate", Label: "Share of their due bitrate that viewers with a picture got, mean", Unit: Share, AtLeast: true},
	{Name: "kept_low", Label: "Viewers below their due layer at the end", Unit: Share},
	{Name: "no_picture", Label: "Viewers who never got a picture", Unit: Count},
	{Name: "refused", Label: "Viewers who were refused", Unit: Count},
	{Name: "first_frame_p50", Label: "First frame, median", Unit: Milliseconds},
	{Name: "first_frame_p99", Label: "First frame, p99", Unit: Milliseconds},
	{Name: "first_frame_max", Label: "First frame, longest", Unit: Milliseconds},
	{Name: "surge_first_frame_p99", Label: "First frame in the busiest 10 s of joins, p99", Unit: Milliseconds},
	{Name: "kickoff_wait_p99", Label: "First frame after the kickoff, of those who waited for it, p99", Unit: Milliseconds},
	{Name: "kickoff_wait_max", Label: "The same, longest", Unit: Milliseconds},
	{Name: "waiting_requests", Label: "Requests a second from each of them while it waited", Unit: Ratio},
	{Name: "waits_over_3s", Label: "Waits for a picture of over 3 s, excused or not", Unit: Count},
	{Name: "waits_over_5s", Label: "Those of over 5 s", Unit: Count},
	{Name: "moves", Label: "Moves to another edge", Unit: Count},
	{Name: "needless_moves", Label: "Moves from an edge that no fault had struck", Unit: Count},
	{Name: "left_healthy_edge", Label: "Viewers who left such an edge, or tried to", Unit: Share},
	{Name: "bystanders_frozen", Label: "Other edges' viewers who froze for over 1 s when one died or came back", Unit: Share},
	{Name: "moved", Label: "Share of a dead edge's viewers who moved", Unit: Share},
	{Name: "asked_again", Label: "Share of a dead edge's viewers who made an HTTP request", Unit: Share},
	{Name: "covered", Label: "Share of a dead edge's sessions that a surviving backup covered", Unit: Share, AtLeast: true},
	{Name: "uncovered", Label: "Sessions that none covered", Unit: Count},
	{Name: "edge_gap_p99", Label: "Picture gap when an edge dies, p99", Unit: Milliseconds},
	{Name: "edge_gap_max", Label: "Picture gap when an edge dies, longest", Unit: Milliseconds},
	{Name: "edge_audio_gap_p99", Label: "Audio gap when an edge dies, p99", Unit: Milliseconds},
	{Name: "edge_audio_gap_max", Label: "Audio gap when an edge dies, longest", Unit: Milliseconds},
	{Name: "edge_return_max", Label: "Time until an edge that was dead shows a newcomer a picture, longest", Unit: Milliseconds},
	{Name: "drain_gap_p99", Label: "Picture gap in a drain, p99", Unit: Milliseconds},
	{Name: "drain_audio_gap_p99", Label: "Audio gap in a drain, p99", Unit: Milliseconds},
	{Name: "relay_stall_max", Label: "Witnesses' stall when a relay dies, longest", Unit: Milliseconds},
	{Name: "relay_frames_lost", Label: "Witnesses' frames lost when a relay dies", Unit: Count},
	{Name: "origin_gap_p99", Label: "Picture gap when an origin dies, p99", Unit: Milliseconds},
	{Name: "origin_moves", Label: "Moves when an origin dies", Unit: Count},
	{Name: "outage_offers", Label: "Offers a second from each viewer, with every origin down", Unit: Ratio},
	{Name: "outage_cpu", Label: "Edges' CPU then, over that of the 5 s before", Unit: Ratio},
	{Name: "behind_max", Label: "Furthest that a picture ran behind live, if over 1 s", Unit: Milliseconds},
	{Name: "frozen", Label: "Frozen time behind the playout delay that was asked for", Unit: Share},
	{Name: "frozen_worst_group", Label: "Frozen time of the worst group", Unit: Share},
	{Name: "witness_gap_max", Label: "Witnesses' longest time between frames", Unit: Milliseconds},
	{Name: "witness_frames_lost", Label: "Live frames that witnesses missed", Unit: Count},
	{Name: "sound", Label: "Share of witnesses' moving picture that had its sound", Unit: Share, AtLeast: true},
	{Name: "audio_lost", Label: "Audio packets that never reached the decoder, outages aside", Unit: Share},
	{Name: "witness_nacks", Label: "Packets that witnesses asked for", Unit: Count},
	{Name: "delay_p50", Label: "Delay added, median", Unit: Milliseconds},
	{Name: "delay_p99", Label: "Delay added, p99", Unit: Milliseconds},
	{Name: "delay_max", Label: "Delay added, longest", Unit: Milliseconds},
	{Name: "keyframe_delay_p99", Label: "Delay added to keyframes, p99", Unit: Milliseconds},
	{Name: "playout_p50", Label: "Playout delay that viewers were asked for, median", Unit: Milliseconds},
	{Name: "playout_p99", Label: "Playout delay that viewers were asked for, p99", Unit: Milliseconds},
	{Name: "wire_ratio", Label: "UDP payload per verified byte, at witnesses", Unit: Ratio},
	{Name: "wire_ratio_ip", Label: "The same with IP and UDP headers", Unit: Ratio},
	{Name: "imbalance", Label: "Busiest edge above the mean, at the peak", Unit: Share},
	{Name: "backed_up_max", Label: "Most sessions that one edge was listed as a backup of, before an edge failed", Unit: Count},
	{Name: "backup_imbalance", Label: "The same, over the mean of all edges", Unit: Ratio},
	{Name: "viewer_requests", Label: "Keyframe requests sent by viewers", Unit: Count, AtLeast: true},
	{Name: "sender_requests", Label: "Keyframe requests that reached senders", Unit: Count},
	{Name: "needless_requests", Label: "Times that a sender was asked with no cause on record, worst", Unit: Count},
	{Name: "unasked_wait_p50", Label: "Witnesses' wait for a keyframe that could have been asked for, median", Unit: Milliseconds},
	{Name: "request_gap_min", Label: "Least time between requests for a layer", Unit: Milliseconds, AtLeast: true},
	{Name: "sender_nacks", Label: "Packets that senders were asked for", Unit: Count},
	{Name: "sender_uplink", Label: "Sender's uplink over its nominal bitrate, worst", Unit: Ratio},
	{Name: "sender_outage_max", Label: "Time that a willing sender was off the air, longest", Unit: Milliseconds},
	{Name: "link_drops", Label: "Packets lost on links from parents", Unit: Count, AtLeast: true},
	{Name: "repairs_per_drop", Label: "Repairs asked for each of them, by the nodes' own count", Unit: Ratio},
	{Name: "streams", Label: "Streams that were sent", Unit: Count, AtLeast: true},
	{Name: "first_viewer_p99", Label: "First frame of an edge's first viewer of a stream, unless a node has just failed, p99", Unit: Milliseconds},
	{Name: "first_viewer_max", Label: "The same, longest", Unit: Milliseconds},
	{Name: "stream_reach", Label: "Edges of a zone that took a stream whose audience fits one, by their own account, most", Unit: Count},
	{Name: "streams_per_edge", Label: "Streams that an edge took, by its own account, mean", Unit: Count},
	{Name: "idle_edge_mbit", Label: "Mbit/s into an edge where nobody watches, busiest second", Unit: Ratio},
	{Name: "crashes", Label: "Nodes that ended unbidden", Unit: Count},
	{Name: "verified_gbit", Label: "Verified Gbit/s, busiest 5 s", Unit: Ratio, AtLeast: true},
	{Name: "edge_cores", Label: "Cores used by edges then, kernel included", Unit: Ratio},
	{Name: "gbit_per_core", Label: "Verified Gbit/s per edge core used", Unit: Ratio, AtLeast: true},
	{Name: "viewers_per_core", Label: "Viewers per edge core used", Unit: Count, AtLeast: true},
	{Name: "memory_per_viewer", Label: "Edges' growth in resident kB per viewer", Unit: Count},
	{Name: "flood_memory", Label: "An edge's memory while viewers misbehave, over its most before, worst", Unit: Ratio},
	{Name: "clock_error", Label: "Clock error between machines, about", Unit: Milliseconds},
}

// FigureNames returns the names that a threshold can have.
func FigureNames() []string {
	names := make([]string, len(catalogue))
	for i, f := range catalogue {
		names[i] = f.Name
	}
	return names
}

// Thresholds maps a figure's name to its limit.
type Thresholds map[string]Limit

// Limit is one figure's threshold.
type Limit struct {
	Value      float64
	ifMeasured bool // a run that does not measure the figure does not miss it
}

// DefaultThresholds returns what every run is held to unless its scenario says otherwise. The last seven limit what would keep
// every promise and still serve viewers badly: asking for keyframes always or never, sending everything twice, holding frames back, leaving sound out,
// repairing no audio, and hiding freezes behind a long buffer.
func DefaultThresholds() Thresholds {
	return Thresholds{
		"clean": {Value: 0.99}, "crashes": {Value: 0}, "covered": {0.99, true},
		"needless_requests": {2, true}, "unasked_wait_p50": {1000, true}, "wire_ratio": {1.8, true}, "delay_p50": {500, true}, "sound": {0.95, true},
		"audio_lost": {0.01, true}, "playout_p50": {500, true},
	}
}

// Set reads a limit written in its figure's unit, such as 500ms, 99% or 1.15. The word "none" lifts it.
func (t Thresholds) Set(name, limit string) error {
	i := slices.Index(FigureNames(), name)
	if i < 0 {
		return fmt.Errorf("no figure is called %q", name)
	}
	if limit == "none" {
		delete(t, name)
		return nil
	}
	value, err := catalogue[i].Unit.parse(limit)
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	t[name] = Limit{Value: value}
	return nil
}

// videoGapOf names the figure whose threshold an audio gap has, unless it has its own. No other figure counts the audio that a move skips.
var videoGapOf = map[string]string{"edge_audio_gap_p99": "edge_gap_p99", "edge_audio_gap_max": "edge_gap_max", "drain_audio_gap_p99": "drain_gap_p99"}

// apply returns the figures that were measured or have a threshold. A threshold with no measurement is missed.
func (t Thresholds) apply(values map[string]float64) []Figure {
	var figures []Figure
	for _, f := range catalogue {
		value, measured := values[f.Name]
		threshold, limited := t[f.Name]
		if video, isAudio := videoGapOf[f.Name]; isAudio && !limited {
			threshold, limited = t[video]
			threshold.ifMeasured = true
		}
		limit := threshold.Value
		if threshold.ifMeasured && !measured {
			continue
		}
		if measured {
			f.Value = &value
		}
		if limited {
			f.Threshold = &limit
			f.Missed = !measured || (f.AtLeast && value < limit) || (!f.AtLeast && value > limit)
		}
		if measured || limited {
			figures = append(figures, f)
		}
	}
	return figures
}
