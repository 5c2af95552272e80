package record

import (
	"math"
	"math/bits"
	"time"
)

// Tally sums what is too frequent to keep for each viewer.
type Tally struct {
	// Delay and KeyDelay are what the servers added to settled witnesses' deltas and keyframes.
	Delay    Histogram `json:"delay,omitempty"`
	KeyDelay Histogram `json:"key_delay,omitempty"`
	// Playout is the playout delay that settled viewers had been asked for, at each keyframe.
	Playout Histogram `json:"playout,omitempty"`

	Frames     Series `json:"frames,omitempty"`      // verified video frames
	Verified   Series `json:"verified,omitempty"`    // bytes of verified video and audio
	WorstDelay Series `json:"worst_delay,omitempty"` // milliseconds added, at settled witnesses
	WorstGap   Series `json:"worst_gap,omitempty"`   // milliseconds between two frames, at witnesses
	Skipped    Series `json:"skipped,omitempty"`     // frames that witnesses never saw, their first 10 s aside
	NACKed     Series `json:"nacked,omitempty"`      // packets that witnesses asked for again
	Asked      Series `json:"asked,omitempty"`       // keyframe requests that viewers sent
	Switches   Series `json:"switches,omitempty"`    // pictures that began, or changed layer
	Offers     Series `json:"offers,omitempty"`      // requests for a session that viewers sent

	// Traffic is the bytes that came from each edge, as they count against its link's rate. It is kept only if that rate is known.
	Traffic Named `json:"traffic,omitempty"`
	// PathLoad is the nanoseconds for which each edge's path was busy, if the lab gave it a limit.
	PathLoad Named `json:"path_load,omitempty"`
	// Connections counts the HTTPS connections that viewers opened, by the URL of the door.
	Connections Named `json:"connections,omitempty"`

	Groups map[string]*GroupTally `json:"groups,omitempty"`
}

// GroupTally sums a group of viewers.
type GroupTally struct {
	Verified    int64         `json:"verified"`     // bytes
	WireBytes   int64         `json:"wire_bytes"`   // UDP payload received
	WirePackets int64         `json:"wire_packets"` // datagrams received
	Watched     time.Duration `json:"watched"`      // summed over pictures, each from its first frame
	Frozen      time.Duration `json:"frozen"`       // of that, how long a buffered player stood still
	// AudioPackets counts the audio packets that were due, and AudioLost those that never reached the decoder. Outages are left out of both.
	AudioPackets int64 `json:"audio_packets,omitempty"`
	AudioLost    int64 `json:"audio_lost,omitempty"`
}

// Group returns the tally of the named group, creating it if need be.
func (t *Tally) Group(name string) *GroupTally {
	if t.Groups == nil {
		t.Groups = map[string]*GroupTally{}
	}
	if t.Groups[name] == nil {
		t.Groups[name] = &GroupTally{}
	}
	return t.Groups[name]
}

// Merge adds o to t.
func (t *Tally) Merge(o *Tally) {
	t.Delay.Merge(o.Delay)
	t.KeyDelay.Merge(o.KeyDelay)
	t.Playout.Merge(o.Playout)
	t.Frames.Merge(o.Frames)
	t.Verified.Merge(o.Verified)
	t.WorstDelay.MergePeaks(o.WorstDelay)
	t.WorstGap.MergePeaks(o.WorstGap)
	t.Skipped.Merge(o.Skipped)
	t.NACKed.Merge(o.NACKed)
	t.Asked.Merge(o.Asked)
	t.Offers.Merge(o.Offers)
	t.Switches.Merge(o.Switches)
	t.Traffic.Merge(o.Traffic, (*Series).Merge)
	t.PathLoad.Merge(o.PathLoad, (*Series).MergePeaks)
	t.Connections.Merge(o.Connections, (*Series).Merge)
	for name, group := range o.Groups {
		t.Group(name).Merge(group)
	}
}

// Merge adds o to g.
func (g *GroupTally) Merge(o *GroupTally) {
	g.Verified += o.Verified
	g.WireBytes += o.WireBytes
	g.WirePackets += o.WirePackets
	g.Watched += o.Watched
	g.Frozen += o.Frozen
	g.AudioPackets += o.AudioPackets
	g.AudioLost += o.AudioLost
}

// Named holds a series for each name.
type Named map[string]Series

// Add adds to the named series, as Series.Add does.
func (n *Named) Add(name string, t Millis, amount int64) {
	series := (*n)[name]
	series.Add(t, amount)
	n.set(name, series)
}

// Merge joins each series of o to the one of its name.
func (n *Named) Merge(o Named, join func(*Series, Series)) {
	for name, series := range o {
		joined := (*n)[name]
		join(&joined, series)
		n.set(name, joined)
	}
}

func (n *Named) set(name string, series Series) {
	if *n == nil {
		*n = Named{}
	}
	(*n)[name] = series
}

// Series holds one value for each second of the run.
type Series []int64

// Add adds n to the second in which t lies. Earlier moments count as the first second.
func (s *Series) Add(t Millis, n int64) { *slot(s, int(t/Second)) += n }

// Raise makes the second in which t lies at least n.
func (s *Series) Raise(t Millis, n int64) {
	peak := slot(s, int(t/Second))
	*peak = max(*peak, n)
}

// Merge adds o to s, second by second.
func (s *Series) Merge(o Series) {
	for i, n := range o {
		*slot(s, i) += n
	}
}

// MergePeaks raises s to o, second by second.
func (s *Series) MergePeaks(o Series) {
	for i, n := range o {
		s.Raise(Millis(i)*Second, n)
	}
}

// Total returns the sum of all seconds.
func (s Series) Total() int64 {
	var total int64
	for _, n := range s {
		total += n
	}
	return total
}

// Peak returns the highest second, or zero if none is higher.
func (s Series) Peak() int64 {
	var peak int64
	for _, n := range s {
		peak = max(peak, n)
	}
	return peak
}

// During returns the whole seconds that overlap the span.
func (s Series) During(span Span) Series {
	from := min(max(0, int(span.From/Second)), len(s))
	return s[from:min(max(from, int(span.To/Second)+1), len(s))]
}

// Sum returns the total within the span, taking each second as evenly spread.
func (s Series) Sum(span Span) float64 {
	sum := 0.0
	from := max(0, span.From/Second) * Second
	for _, n := range s.During(span) {
		sum += float64(n) * span.Within(Span{from, from + Second}).Length().Seconds()
		from += Second
	}
	return sum
}

func slot[S ~[]int64](s *S, i int) *int64 {
	i = max(0, i)
	for len(*s) <= i {
		*s = append(*s, 0)
	}
	return &(*s)[i]
}

// Histogram counts lengths of time: exactly up to 127 ms, and within 1.6% above.
type Histogram []int64

// precision is the number of leading bits that a bucket keeps.
const precision = 7

// Add counts one value. Negative values count as zero.
func (h *Histogram) Add(value Millis) {
	value = max(0, value)
	shift := max(0, bits.Len32(uint32(value))-precision)
	*slot(h, shift<<(precision-1)+int(value>>shift))++
}

// Merge adds o's counts to h.
func (h *Histogram) Merge(o Histogram) { (*Series)(h).Merge(Series(o)) }

// Count returns how many values were added.
func (h Histogram) Count() int64 { return Series(h).Total() }

// Quantile returns a value that the given share of the values do not exceed.
// It errs upwards, and is zero for an empty histogram.
func (h Histogram) Quantile(share float64) Millis {
	rank := max(1, int64(math.Ceil(share*float64(h.Count()))))
	for bucket, n := range h {
		if rank -= n; rank <= 0 {
			shift := max(0, bucket>>(precision-1)-1)
			return Millis(bucket-shift<<(precision-1)+1)<<shift - 1
		}
	}
	return 0
}
