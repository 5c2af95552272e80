package treesim

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/cascade/downstream"
	"spillway.example/spillway/internal/cascade/hop"
	"spillway.example/spillway/internal/cascade/tree"
)

// processor makes a node's work take time, in proportion to the bytes that it reads and writes.
type processor struct {
	perByte float64 // nanoseconds
	socket  []datagram
	worked  time.Duration // since the node was last told
}

type datagram struct {
	size   int
	arrive func()
}

// A socket of 4 MB holds about largeSocket datagrams, and a node reads readsPerStep of them between two ticks.
const largeSocket, readsPerStep = 3000, 512

func (h *host) spend(bytes int) {
	if p := h.processor; p != nil {
		cost := time.Duration(float64(bytes) * p.perByte)
		h.busyUntil, p.worked = max(h.busyUntil, h.world.now).Add(cost), p.worked+cost
	}
}

func (h *host) receive(d datagram) {
	if p := h.processor; p == nil {
		h.do(d.arrive)
	} else if len(p.socket) < largeSocket {
		p.socket = append(p.socket, d)
	}
}

// step reads up to so many datagrams, ticks, and begins the next step when the processor is free.
func (h *host) step(began mono.Time, reads int) {
	w, p := h.world, h.processor
	if reads > 0 && len(p.socket) > 0 {
		d := p.socket[0]
		p.socket = p.socket[1:]
		h.spend(d.size)
		d.arrive()
		w.at(h.busyUntil, func() { h.step(began, reads-1) })
		return
	}
	h.node.Tick(w.now)
	w.at(max(h.busyUntil, w.now.Add(2*time.Millisecond)), func() {
		h.node.NoteStep(w.now, w.now.Sub(began))
		if reads > 0 {
			began = w.now
		}
		h.step(began, readsPerStep)
	})
}

// giveProcessors gives origins, relays and edges processors of which the busiest of each now needs the given share.
func (w *world) giveProcessors(shares ...float64) {
	const span = 2 * time.Second
	before := w.traffic()
	w.run(span)
	after := w.traffic()
	for i, tier := range [][]*host{w.origins, w.relays, w.edges} {
		var most int64
		for _, h := range tier {
			most = max(most, after[h]-before[h])
		}
		for _, h := range tier {
			h.processor = &processor{perByte: shares[i] * float64(span) / float64(most)}
			h.step(w.now, readsPerStep)
			if parent, ok := h.node.(tree.Parent); ok {
				w.every(hop.RoundInterval, func() {
					busy := min(h.processor.worked, hop.RoundInterval)
					parent.NoteWork(downstream.WorkSample{Span: hop.RoundInterval, Busy: busy})
					h.processor.worked -= busy
				})
			}
		}
	}
}

// saturate leaves every node a share of its processor for a while.
func (w *world) saturate(share float64, d time.Duration) {
	for _, h := range w.hosts {
		h.processor.perByte /= share
	}
	w.run(d)
	for _, h := range w.hosts {
		h.processor.perByte *= share
	}
}

func TestAFleetWithManyStreamsRecoversFromSaturatedProcessors(t *testing.T) {
	testkit.Slow(t)
	eachSeed(t, 1, func(w *world) {
		w.selective, w.delay = true, everywhere(time.Millisecond/2)
		w.tournament(shape{origins: 4, relays: 4, edges: 10}, 1000, sparse)
		for i, s := range w.senders[:len(w.senders)*2/3] {
			for home := range 2 {
				w.seat(w.edges[(i+home)%len(w.edges)], s).absent = true // these edges have no limit of seats, so all would move to the first that serves
			}
		}
		w.run(4 * time.Second)
		w.giveProcessors(0.7, 0.7, 0.3)
		w.saturate(0.1, 2*time.Second)
		w.run(5 * time.Second)
		w.requirePlay(2*time.Second, time.Second)
	})
}
