package audience

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"spillway.example/spillway/internal/base/hugepages"
)

const (
	// A join leaves about joinGarbage bytes behind, and a collection in the middle of a surge doubles the workers'
	// lag. The collector runs when the heap has doubled, so an untouched ballast puts it off until all have joined.
	joinGarbage   = 200 << 10
	heapPerViewer = 400 << 10 // with the collector's room
	// The ballast may be ballastPerCore for each core, or leastBallastLimit on a small machine.
	ballastPerCore, leastBallastLimit = 256 << 20, 2 << 30
	// tlsGarbage times as much is left over HTTPS, where a viewer at a flooded door begins several handshakes.
	tlsGarbage = 3
	// A viewer of the Tidewater mix then leaves under watchGarbage bytes a second, and so does one that a full fleet keeps refusing.
	watchGarbage = 8 << 10
)

// Heap is the memory that one audience will need.
type Heap struct {
	ballast []byte
	backed  chan struct{}
}

// PrepareHeap sets memory aside for so many viewers, and has the kernel back it meanwhile.
// The first collection is put off until they have joined and watched for the given time, as far as the machine allows.
func PrepareHeap(viewers int, https bool, watching time.Duration) *Heap {
	ballast := min(viewers*(joinGarbage+watchGarbage*int(watching.Seconds())), max(ballastPerCore*runtime.NumCPU(), leastBallastLimit))
	if https {
		ballast *= tlsGarbage
	}
	h := &Heap{ballast: make([]byte, ballast), backed: make(chan struct{})}
	pages := hugepages.Use(ballast + viewers*heapPerViewer)
	go func() {
		defer close(h.backed)
		for done := false; !done; {
			done = pages.Back(ballast)
		}
	}()
	return h
}

// Wait returns when the kernel has backed the memory. That is slow in a virtual machine whose host has yet to back it too.
func (h *Heap) Wait() { <-h.backed }

// CollectOnlyWhenFull collects now, and next when the heap has used up its room. Go would also collect after two minutes,
// which in a longer run makes every machine lag at the same moment. It has no such timer while its percentage is off,
// so a memory limit stands in for that until the next collection.
func CollectOnlyWhenFull() {
	runtime.GC()
	sizes := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
	metrics.Read(sizes)
	percent := debug.SetGCPercent(-1)
	if percent < 0 {
		return
	}
	limit, goal := debug.SetMemoryLimit(-1), int64(sizes[0].Value.Uint64())
	debug.SetMemoryLimit(min(limit, goal+goal/8)) // it also counts stacks and the collector's own memory
	runtime.AddCleanup(new(*byte), func(percent int) {
		debug.SetMemoryLimit(limit)
		debug.SetGCPercent(percent)
	}, percent)
}
