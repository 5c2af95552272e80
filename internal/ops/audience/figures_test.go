package audience

import (
	"fmt"
	"testing"
	"time"
)

func TestWatchTimeHoldsALargeAudienceForADay(t *testing.T) {
	const edges, viewersEach, watched = 100, 4000, 8 * time.Hour
	round := map[string][]Counts{}
	for edge := range edges {
		round[fmt.Sprint("edge-", edge)] = []Counts{{Broadcast: "cup", Totals: Totals{WatchTime: viewersEach * watched}}}
	}
	var collector Collector
	collector.Count(kickOff, round)
	if got, want := collector.Summarize(Query{}).Broadcasts[0].Describe().WatchSeconds, edges*viewersEach*watched.Seconds(); got != want {
		t.Errorf("the watch time is %.0f s, want %.0f", got, want)
	}
}

func TestTheTrendFallsToZeroAfterTheLastViewer(t *testing.T) {
	for _, leaveAt := range []int{10, 11} {
		var collector Collector
		for second := range 30 {
			counts := Counts{Broadcast: "cup"}
			if second < leaveAt {
				counts.Gauges.Viewers = 6
			}
			collector.Count(kickOff.Add(time.Duration(second)*time.Second), map[string][]Counts{"edge": {counts}})
		}
		trend := collector.Summarize(Query{Broadcast: "cup"}).Broadcasts[0].Trend
		if last := trend[len(trend)-1]; last.Viewers != 0 {
			t.Errorf("nobody watches, and the trend ends at %d viewers", last.Viewers)
		}
	}
}

func TestTheChartIsAtZeroWhileNobodyWatches(t *testing.T) {
	var collector Collector
	const period, watched = 3600, 600
	for second := range 10 * period {
		counts := Counts{Broadcast: "cup"}
		if second%period < watched {
			counts.Gauges.Viewers = 6
		}
		collector.Count(kickOff.Add(time.Duration(second)*time.Second), map[string][]Counts{"edge": {counts}})
	}
	trend := collector.Summarize(Query{Broadcast: "cup"}).Broadcasts[0].Trend
	for i, point := range trend[1:] {
		if point.At-trend[i].At > watched && point.Viewers+trend[i].Viewers > 0 || point.At <= trend[i].At || len(trend) > trendPoints {
			t.Fatalf("a line of %d points runs from %+v to %+v", len(trend), trend[i], point)
		}
	}
}
