package audience

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"time"
)

func TestTheCollectorsTimerIsOffUntilTheHeapIsFull(t *testing.T) {
	read := func(name string) int64 {
		sample := []metrics.Sample{{Name: name}}
		metrics.Read(sample)
		return int64(sample[0].Value.Uint64())
	}
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	ballast, limit := make([]byte, 256<<20), read("/gc/gomemlimit:bytes")
	defer runtime.KeepAlive(ballast)

	CollectOnlyWhenFull()
	if percent := read("/gc/gogc:percent"); percent != -1 {
		t.Fatalf("the percentage is %d, so Go would collect after two minutes", percent)
	}
	if goal, live := read("/gc/heap/goal:bytes"), read("/gc/heap/live:bytes"); goal < live*3/2 || goal > live*3 {
		t.Errorf("a heap of %d MB is next collected at %d MB", live>>20, goal>>20)
	}
	runtime.GC()
	for deadline := time.Now().Add(time.Minute); read("/gc/gogc:percent") != 100 || read("/gc/gomemlimit:bytes") != limit; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the collector's settings were not restored")
		}
	}
}
