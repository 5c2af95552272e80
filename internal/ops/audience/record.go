package audience

import (
	"maps"
	"math/bits"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/structmap"
)

// Record is all that a Collector knows of one broadcast. Merging two Records lowers no figure and counts nothing twice, so it may be repeated.
// Its times are in seconds since 1970.
type Record struct {
	Broadcast     string
	Since, UsedAt int64 // when it first and last had a viewer or a refusal
	Peak          Point
	Trend         Trend
	Nodes         structmap.Map[Share]
}

// Share is what one node has counted of a broadcast, through all its restarts.
type Share struct {
	_struct struct{} `codec:",toarray"` //nolint:unused // the codec reads its tag

	Epoch            int64
	Earlier, Current Totals // before that epoch, and in it
}

func (s Share) sum() Totals {
	s.Earlier.add(s.Current)
	return s.Earlier
}

// read returns the share after the node itself has given new counts.
func (s Share) read(counts Counts) Share {
	if counts.Epoch != s.Epoch {
		s = Share{Epoch: counts.Epoch, Earlier: s.sum()}
	}
	s.Current.catchUp(counts.Totals)
	return s
}

// merge returns the share with what another collector knows of it.
func (s Share) merge(other Share) Share {
	if other.Epoch > s.Epoch {
		s, other = other, s
	}
	if other.Epoch < s.Epoch {
		other = Share{Earlier: other.sum()}
	}
	s.Earlier.catchUp(other.Earlier)
	s.Current.catchUp(other.Current)
	return s
}

func (r *Record) merge(other Record) {
	r.Since, r.UsedAt = min(r.Since, other.Since), max(r.UsedAt, other.UsedAt)
	if other.Peak.Viewers > r.Peak.Viewers {
		r.Peak = other.Peak
	}
	r.Trend.merge(other.Trend)
	for node, share := range other.Nodes {
		r.Nodes[node] = r.Nodes[node].merge(share)
	}
}

func (r *Record) clone() Record {
	copied := *r
	copied.Trend.Points, copied.Nodes = slices.Clone(r.Trend.Points), maps.Clone(r.Nodes)
	return copied
}

const (
	// A trend has at most trendPoints. It halves its resolution when it is full, until it covers a day and a half.
	trendPoints      = 256
	longestTrendStep = 512 // seconds
)

// Point is the size of an audience at one time.
type Point struct {
	_struct struct{} `codec:",toarray"` //nolint:unused // the codec reads its tag

	At      int64 `json:"at"` // seconds since 1970
	Viewers int32 `json:"viewers"`
	Frozen  int32 `json:"frozen"`
}

// Trend is an audience over time. Each point has the most viewers, and the most frozen ones, of one step.
type Trend struct {
	Step   int64 // seconds
	Points []Point
}

func (t *Trend) add(point Point) {
	point.At -= point.At % max(t.Step, 1)
	i, found := slices.BinarySearchFunc(t.Points, point.At, func(p Point, at int64) int { return int(p.At - at) })
	if found {
		t.Points[i].Viewers, t.Points[i].Frozen = max(t.Points[i].Viewers, point.Viewers), max(t.Points[i].Frozen, point.Frozen)
		return
	}
	switch t.Points = slices.Insert(t.Points, i, point); {
	case len(t.Points) <= trendPoints:
	case t.Step >= longestTrendStep:
		t.Points = slices.Delete(t.Points, 0, 1)
	default:
		t.coarsen(2 * max(t.Step, 1))
	}
}

func (t *Trend) coarsen(step int64) {
	if step > t.Step {
		t.merge(Trend{Step: step})
	}
}

// trendStep returns a step in which every collector has a round. The points of one that was cut off then vanish in a merge.
func trendStep(betweenRounds time.Duration) int64 {
	const longestRound = 15 * time.Second // any longer is a pause
	return 1 << bits.Len(uint(min(betweenRounds, longestRound)/time.Second))
}

// merge adds another trend's points, at the coarser of the two steps.
func (t *Trend) merge(other Trend) {
	points := slices.Concat(t.Points, other.Points)
	*t = Trend{Step: max(t.Step, other.Step)}
	for _, point := range points {
		t.add(point)
	}
}

func utc(unixSeconds int64) time.Time {
	if unixSeconds == 0 {
		return time.Time{}
	}
	return time.Unix(unixSeconds, 0).UTC()
}
