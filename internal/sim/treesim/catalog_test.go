package treesim

import (
	"fmt"
	"testing"
	"time"
)

// fillCatalogs draws a small catalog, builds a fleet, and has more streams come and go than its nodes can remember.
func (w *world) fillCatalogs(s shape) {
	w.maxRecords = 2 + w.random.IntN(20)
	w.build(s)
	for i := range w.maxRecords + 3 {
		w.addSender(thin).stream.Stream = fmt.Sprint("past-", i)
	}
	w.run(4 * time.Second)
	for _, past := range w.senders {
		past.stock = true
		past.leave(true)
	}
	w.senders = nil
	w.run(12*time.Second + w.upTo(10*time.Second))
}

func TestNewStreamsStartWhenTheCatalogsAreFull(t *testing.T) {
	eachSeed(t, 40, func(w *world) {
		w.selective = w.random.IntN(4) > 0
		w.fillCatalogs(w.fewRelays())
		for range 1 + w.random.IntN(30) {
			w.addSender(thin)
		}
		w.run(4 * time.Second)
		for _, s := range w.senders {
			for _, edge := range w.edges {
				w.require(edge.sink.Publication(s.stream) != nil, "%s does not carry %s, one of %d streams with room for %d", edge.Name, s.stream, len(w.senders), w.maxRecords)
			}
		}
	})
}
