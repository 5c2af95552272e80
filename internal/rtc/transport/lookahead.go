package transport

import (
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/prefetch"
	"spillway.example/spillway/internal/rtc/udp"
)

// Each datagram of a crowded shard's batch is for another session, whose state has left the core's caches. Handled one by one,
// each would wait for a chain of misses. So the batch first follows those chains together, a link at a time.

// FeedbackPrefetcher is a Handler that can start loading what its RTCP will touch.
type FeedbackPrefetcher interface{ PrefetchFeedback() }

// arrival is a datagram of the batch in hand.
type arrival struct {
	from     udp.Path
	datagram []byte
	session  *Session // only a hint, since an earlier datagram may change the route
}

// readBatch handles one batch of the socket's datagrams, and returns their number.
func (s *shard) readBatch(now mono.Time) int {
	count := s.socket.Read(func(from udp.Path, datagram []byte) {
		s.arrivals = append(s.arrivals, arrival{from: from, datagram: datagram})
	})
	if s.crowded() {
		s.lookAhead(now)
	}
	for i := range s.arrivals {
		s.receive(now, path{Path: s.arrivals[i].from}, s.arrivals[i].datagram)
	}
	clear(s.arrivals)
	s.arrivals = s.arrivals[:0]
	return count
}

// lookAhead prefetches what the batch will touch. It changes no session.
func (s *shard) lookAhead(now mono.Time) {
	batch := s.arrivals
	for i := range batch {
		batch[i].session = s.routes[path{Path: batch[i].from}]
	}
	for i := range batch {
		if session := batch[i].session; session != nil {
			prefetch.Value(&session.owner)
			prefetch.Value(&session.conn)
		}
	}
	for i := range batch {
		a := &batch[i]
		if a.session == nil || a.session.owner.Load() != s || a.session.conn.keys == nil || Classify(a.datagram) != KindRTCP {
			a.session = nil
			continue
		}
		c := &a.session.conn
		if prefetch.Until(c.keys, &c.keys.trains); c.skips(now) {
			a.session = nil
		} else if h, ok := c.handler.(FeedbackPrefetcher); ok {
			h.PrefetchFeedback()
		}
	}
	for i := range batch {
		if session := batch[i].session; session != nil {
			prefetch.Value(session.conn.keys.in)
			prefetch.Slice(session.conn.keys.sources)
		}
	}
}
