package treesim

import (
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

// Origins hear of each other's streams only through their children, so senders that come together may all be admitted at first.
func TestSendersPastTheFleetsLimitAreToldSo(t *testing.T) {
	testkit.Slow(t)
	eachSeed(t, 1, func(w *world) {
		w.maxStreams = 256
		w.build(shape{origins: 5, edges: 2})
		w.run(time.Second)
		for i := range w.maxStreams + 6 {
			w.addSender(encoding{interval: time.Second, keyInterval: time.Second, layers: 1, chunks: 1, chunkSize: truthSize}).prefer = w.origins[i%5]
		}
		w.run(8 * time.Second)
		carried := 0
		for _, s := range w.senders {
			if s.session == nil {
				w.require(s.refusal != nil && strings.Contains(s.refusal.Error(), "limit of 256 live streams"), "%s was told %v", s.stream, s.refusal)
				continue
			}
			carried++
			for _, edge := range w.edges {
				w.require(edge.sink.Publication(s.stream) != nil, "%s is accepted, and %s does not carry it", s.stream, edge.Name)
			}
		}
		w.require(carried == w.maxStreams, "%d streams are carried", carried)
	})
}
