package transport

import (
	"bytes"
	"slices"
	"sync"

	"github.com/pion/dtls/v3/pkg/protocol/recordlayer"
)

// heldFlight is the datagrams that have come for a handshake since its last turn.
//
// Each flight wakes goroutines. Woken by the hundred, they keep the shard and the offers waiting for a
// thread until viewers give up and join again, and that never ends. Waiting here costs next to nothing.
type heldFlight struct {
	mu        sync.Mutex
	datagrams [][]byte
	tended    bool // a goroutine is waiting for the turn, or taking it
}

// hold keeps a datagram, and has the flight digested in its turn.
func (h *heldFlight) hold(datagram []byte, turns Turns, digest func([][]byte)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.datagrams) < longestFlight && !slices.ContainsFunc(h.datagrams, func(held []byte) bool { return repeats(datagram, held) }) {
		h.datagrams = append(h.datagrams, bytes.Clone(datagram))
	}
	if !h.tended {
		h.tended = true
		go h.tend(turns, digest)
	}
}

func (h *heldFlight) tend(turns Turns, digest func([][]byte)) {
	for more := true; more; {
		done := func() {}
		if turns != nil {
			done = turns.Flight()
		}
		if flight := h.take(); flight != nil {
			digest(flight)
		}
		done()
		h.mu.Lock()
		h.tended = len(h.datagrams) > 0
		more = h.tended
		h.mu.Unlock()
	}
}

// take removes the datagrams.
func (h *heldFlight) take() (flight [][]byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	flight, h.datagrams = h.datagrams, nil
	return flight
}

// waiting reports whether the peer is waiting for us.
func (h *heldFlight) waiting() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.datagrams) > 0
}

// repeats reports whether two datagrams differ in their first record's header at most, as a hello and its retransmission do.
func repeats(a, b []byte) bool {
	const header = recordlayer.FixedHeaderSize
	return len(a) == len(b) && len(a) > header && bytes.Equal(a[header:], b[header:])
}
