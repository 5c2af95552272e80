package audience

import (
	"iter"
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

func newRecord(broadcast string, since, usedAt int64) Record {
	return Record{Broadcast: broadcast, Since: since, UsedAt: usedAt, Nodes: map[string]Share{}}
}

// take merges in a reading of a node's share, and reports whether that tells of a new session or refusal.
func (r *Record) take(node string, reading Share) (news bool) {
	share, known := r.Nodes[node]
	if known {
		reading = share.merge(reading)
	}
	r.Nodes[node] = reading
	return reading.Earlier.attempts()+reading.Current.attempts() > share.Earlier.attempts()+share.Current.attempts()
}

// Lives yields the counts that the record tells apart, each with the name of its node.
func (r *Record) Lives() iter.Seq2[string, Life] {
	return func(yield func(string, Life) bool) {
		for node, share := range r.Nodes {
			lives, _, _ := share.lives()
			for _, life := range lives {
				if !yield(node, life) {
					return
				}
			}
		}
	}
}

// Weight is the record's size, in units of about 150 bytes.
func (r *Record) Weight() int {
	const pointsPerUnit = 8
	weight := 1 + len(r.Trend.Points)/pointsPerUnit
	for _, share := range r.Nodes {
		weight += 1 + len(share.Parts)
	}
	return weight
}

func (r *Record) merge(other Record) {
	r.Since, r.UsedAt = min(r.Since, other.Since), max(r.UsedAt, other.UsedAt)
	if other.Peak.Viewers > r.Peak.Viewers {
		r.Peak = other.Peak
	}
	r.Trend.merge(other.Trend)
	for node, share := range other.Nodes {
		r.take(node, share)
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

// chart returns at most trendPoints points, between which a line may be drawn. A trend keeps none for the
// time in which nobody watches, so this adds zeros at both ends of each gap, and at the end if the audience is gone by a time.
func (t Trend) chart(gone bool, by int64) []Point {
	for ; ; t.coarsen(2 * max(t.Step, 1)) {
		var points []Point
		for i, point := range t.Points {
			if before := point.At - t.Step; i > 0 && point.Viewers > 0 && points[len(points)-1].At < before {
				points = append(points, Point{At: before})
			}
			points = append(points, point)
			switch after, last := point.At+t.Step, i == len(t.Points)-1; {
			case point.Viewers == 0:
			case !last && after < t.Points[i+1].At:
				points = append(points, Point{At: after})
			case last && gone:
				points = append(points, Point{At: min(after, max(by, point.At+1))})
			}
		}
		if len(points) <= trendPoints {
			return points
		}
	}
}

func utc(unixSeconds int64) time.Time {
	if unixSeconds == 0 {
		return time.Time{}
	}
	return time.Unix(unixSeconds, 0).UTC()
}
