package record

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestMergedQuantilesErrUpwardsAndSlightly(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var halves [2]Histogram
	var values []Millis
	for i := range 10_000 {
		values = append(values, Millis(random.ExpFloat64()*300))
		halves[i%2].Add(values[i])
	}
	halves[0].Merge(halves[1])
	slices.Sort(values)
	for _, rank := range []int{1, 1250, 5000, 8750, 10_000} {
		exact, got := values[rank-1], halves[0].Quantile(float64(rank)/10_000)
		if got < exact || got > exact+exact/64 {
			t.Errorf("value %d of 10,000 is %v, read as %v", rank, exact, got)
		}
	}
}

func TestSeriesSumsPartsOfSeconds(t *testing.T) {
	s := Series{10, 20, 30}
	for span, want := range map[Span]float64{{0, 3000}: 60, {500, 1250}: 10, {-5000, 1000}: 10, {2500, Never}: 15, {2000, 1000}: 0, {9000, 9500}: 0} {
		if got := s.Sum(span); got != want {
			t.Errorf("the sum over %v is %v, want %v", span, got, want)
		}
	}
}

// crowd returns viewers of a thin stream in a hard run: all stall once, and an eighth move.
func crowd(name string, size int) *Record {
	random := rand.New(rand.NewPCG(1, 2))
	about := func(m Millis) Millis { return m + Millis(random.IntN(int(m/2))) }
	r := &Record{Start: time.Unix(1_800_000_000, 0).UTC(), Parts: []Part{{Name: name}}}
	for id := range size {
		joined, moved := about(20_000), about(60_000)
		v := Viewer{Span: Span{joined, 120_000}, ID: id * 80, Group: "everything", Sessions: []Session{{Asked: joined, Admitted: joined + about(40), Edge: fmt.Sprint("edge-", random.IntN(80))}}}
		if id%8 == 0 {
			v.Sessions = append(v.Sessions, Session{Asked: moved, Admitted: moved + about(40), Edge: fmt.Sprint("edge-", random.IntN(80)), Gap: about(1500)})
		}
		gap := Stall{Span: Span{100_000 + about(200), 101_500 + about(200)}, Frame: 1000, Skipped: 15}
		v.Lines = []Line{{
			Stream: "game", Layer: 2, Start: Stall{Span: Span{joined, joined + about(300)}}, Gaps: []Stall{gap},
			Settled: [MaxLayers]int32{0, random.Int32N(20), int32(110_000-joined) / 100},
		}}
		r.Viewers = append(r.Viewers, v)
	}
	r.Tally.Frames.Add(1500, int64(size))
	return r
}

func TestALargeAudienceFitsASmallRecord(t *testing.T) {
	const shard, audience, limit = 5000, 400_000, 30e6
	var file bytes.Buffer
	if err := crowd("a", shard).Write(&file); err != nil {
		t.Fatal(err)
	}
	total := file.Len() * audience / shard
	if t.Logf("%d bytes a viewer", file.Len()/shard); total > limit {
		t.Errorf("%d viewers take %d bytes", audience, total)
	}
}

func TestLoadMergesThePartsOfOneRun(t *testing.T) {
	save := func(r *Record) string {
		path := filepath.Join(t.TempDir(), "part.json.gz")
		if err := r.Save(path); err != nil {
			t.Fatal(err)
		}
		return path
	}
	a, b, other := crowd("a", 3), crowd("b", 4), crowd("c", 1)
	other.Start = other.Start.Add(time.Second)

	merged, err := Load(save(a), save(b))
	if err != nil {
		t.Fatal(err)
	}
	if !reflect.DeepEqual(merged.Viewers, slices.Concat(a.Viewers, b.Viewers)) || !slices.Equal(merged.Tally.Frames, Series{0, 7}) {
		t.Errorf("merged: %+v", merged)
	}
	for want, paths := range map[string][]string{
		"different runs": {save(a), save(other)}, "both hold": {save(a), save(a)}, "not a whole lab record": {"record.go"},
	} {
		if _, err := Load(paths...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
