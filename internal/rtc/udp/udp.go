// Package udp is a datagram socket that reads in batches and sends in trains.
//
// A train is a run of datagrams to one address, all of one size but for a
// shorter last one. Linux takes a train in a single segmented send, which costs
// little more than its first datagram would alone.
package udp

import (
	"cmp"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"spillway.example/spillway/internal/base/host"
	"spillway.example/spillway/internal/rtc/xdp"
)

const (
	// BufferSize is what a socket asks of the kernel, each way. It holds the
	// keyframes of a dozen layers that arrive at once.
	BufferSize = 4 << 20
	// MaxDatagram is the largest datagram that a socket reads or queues.
	MaxDatagram = 2048
	// ReadBatch is the most that one Read returns, unless the socket coalesces.
	ReadBatch = 64

	// TrainSlack is the spare capacity behind a queued train, which its writer may use.
	TrainSlack = 64

	// The kernel's limits for one segmented send.
	maxTrainDatagrams = 64
	maxTrainBytes     = 65_000

	// A larger flush takes fewer system calls, and a smaller one stays in the core's own cache (journal/edge-cost.md).
	maxTrains = 64
	arenaSize = 352 << 10

	// refusalMemory is how many segmented sends Stats.Unsegmented looks back on.
	refusalMemory = 64
	// noteGap is the least time between two log lines of one kind.
	noteGap = 10 * time.Minute
)

// Options configure a socket.
type Options struct {
	ReusePort   bool      // share the port with other sockets; the kernel spreads peers over them
	Coalesce    bool      // take whole trains from the kernel (UDP_GRO)
	Unsegmented bool      // send packet by packet, even if the kernel takes trains
	Ring        *xdp.Ring // see RingTo; nil for none
	Host        host.Host
	Log         *slog.Logger
}

// Stats count a socket's traffic since it opened.
type Stats struct {
	Sends       uint64 // trains handed to the kernel
	Datagrams   uint64 // datagrams in them
	Bytes       uint64
	SendDrops   uint64 // datagrams that the kernel would not take
	ReadDrops   uint64 // datagrams lost because the receive buffer was full
	Unsegmented bool   // segmented sends are turned off, or most of the latest were refused
}

// Add returns the sum of two sockets' figures.
func (s Stats) Add(t Stats) Stats {
	return Stats{
		Sends: s.Sends + t.Sends, Datagrams: s.Datagrams + t.Datagrams, Bytes: s.Bytes + t.Bytes,
		SendDrops: s.SendDrops + t.SendDrops, ReadDrops: s.ReadDrops + t.ReadDrops,
		Unsegmented: s.Unsegmented || t.Unsegmented,
	}
}

// Socket belongs to one goroutine. Only Addr, Stats, Wake and WriteTo may be called from others.
// One other may take over Read.
type Socket struct {
	sys  device
	ring *xdp.Ring
	addr netip.AddrPort
	log  *slog.Logger

	arena  []byte // the bytes of all queued trains
	trains []train

	sends, datagrams, bytes, sendDrops atomic.Uint64

	unsegmented bool
	// refused is how many more of the latest segmented sends were refused than taken. It is only reported: a refusal
	// comes from one peer's route, so the next train is tried whole again, which costs less than one of its datagrams.
	refused                  atomic.Int64
	refusalNote, failureNote rate.Sometimes
}

type train struct {
	to      Path
	data    []byte
	segment int // the size of every datagram but the last
	count   int
}

// takes reports whether a datagram can be the train's next.
func (t *train) takes(to Path, size int) bool {
	open := len(t.data) == t.count*t.segment
	return open && size <= t.segment && t.to == to &&
		t.count < maxTrainDatagrams && len(t.data)+size <= maxTrainBytes
}

// Listen opens a socket. The unspecified IPv6 address takes IPv4 too.
func Listen(addr netip.AddrPort, options Options) (*Socket, error) {
	sys, bound, err := openDevice(addr, options)
	if err != nil {
		return nil, err
	}
	s := &Socket{sys: sys, ring: options.Ring, addr: bound, log: cmp.Or(options.Log, slog.Default()), arena: make([]byte, 0, arenaSize+TrainSlack)}
	s.unsegmented = options.Unsegmented || !sys.canSegment()
	s.refusalNote.Interval, s.failureNote.Interval = noteGap, noteGap
	return s, nil
}

// Addr returns the bound address.
func (s *Socket) Addr() netip.AddrPort { return s.addr }

// Read hands one batch of waiting datagrams to handle and returns their number.
// It never blocks. A datagram may be changed, and is valid until the next Read.
func (s *Socket) Read(handle func(from Path, datagram []byte)) int {
	return s.sys.read(handle)
}

// Wait blocks until a datagram is waiting, Wake is called or d has passed.
func (s *Socket) Wait(d time.Duration) { s.sys.wait(max(d, 0)) }

// Wake ends the current Wait, or the next one.
func (s *Socket) Wake() { s.sys.wake() }

// WriteTo sends one datagram at once. Like any datagram it may be lost.
func (s *Socket) WriteTo(datagram []byte, to Path) {
	if err := s.sys.writeTo(datagram, to); err != nil && !errors.Is(err, net.ErrClosed) {
		s.dropped(1, to, err)
	}
}

// Queue returns room for one datagram, which the caller fills before its next
// call to the socket. It leaves at the next Flush, or earlier if the queue is full.
func (s *Socket) Queue(to Path, size int) []byte {
	n := len(s.trains)
	if n == 0 || !s.trains[n-1].takes(to, size) {
		return s.QueueTrain(to, size, size)[:size:size]
	}
	s.trains[n-1].count++
	return s.extend(size)[:size:size]
}

// TrainLength returns how many datagrams of a size fit in one train.
func TrainLength(segment int) int { return min(maxTrainBytes/segment, maxTrainDatagrams) }

// QueueTrain is Queue for up to TrainLength datagrams back to back: size bytes in all, and segment in each but the last.
func (s *Socket) QueueTrain(to Path, segment, size int) []byte {
	if len(s.trains) == maxTrains || len(s.arena)+maxTrainBytes > arenaSize {
		s.Flush()
	}
	s.trains = append(s.trains, train{to: to, data: s.arena[len(s.arena):], segment: segment, count: (size + segment - 1) / segment})
	return s.extend(size)
}

// extend adds bytes to the last train.
func (s *Socket) extend(size int) []byte {
	t, start := &s.trains[len(s.trains)-1], len(s.arena)
	t.data, s.arena = t.data[:len(t.data)+size], s.arena[:start+size]
	return s.arena[start : start+size : start+size+TrainSlack]
}

// Flush sends all that is queued.
func (s *Socket) Flush() {
	if s.ring != nil {
		s.ring.Flush()
	}
	for trains := s.trains; len(trains) > 0; trains = trains[1:] {
		if !s.unsegmented {
			sent, err := s.sys.send(trains)
			s.count(trains[:sent]...)
			if trains = trains[sent:]; err == nil {
				break
			}
			s.failed(trains[0], err)
		} else {
			s.sendApart(trains[0])
		}
	}
	s.trains, s.arena = s.trains[:0], s.arena[:0]
}

// failed deals with a train that the kernel refused, and changes nothing for the next.
// Segmentation gets the blame only if the same datagrams then leave one by one.
func (s *Socket) failed(t train, err error) {
	if t.count == 1 || !refusesSegments(err) {
		s.dropped(t.count, t.to, err)
	} else if s.sendApart(t) {
		s.refused.Store(min(s.refused.Load()+1, refusalMemory))
		s.refusalNote.Do(func() {
			s.log.Warn("a peer is sent packet by packet, at several times the CPU cost: the MTU of its route is too small, or its card refuses segmented sends",
				"socket", s.addr, "peer", t.to.Peer, "mtu_needed", t.segment+headersTo(t.to.Peer.Addr()), "error", err)
		})
	}
}

// headersTo returns the bytes that IP and UDP add to a datagram.
func headersTo(peer netip.Addr) int {
	if peer.Is4() {
		return 20 + 8
	}
	return 40 + 8
}

func (s *Socket) dropped(datagrams int, to Path, err error) {
	s.sendDrops.Add(uint64(datagrams))
	s.failureNote.Do(func() { s.log.Warn("packets could not be sent", "socket", s.addr, "peer", to.Peer, "error", err) })
}

// sendApart sends a train's datagrams one by one, and reports whether all left.
func (s *Socket) sendApart(t train) bool {
	var room [maxTrainDatagrams]train
	apart := room[:0]
	for data := t.data; len(data) > 0; {
		size := min(t.segment, len(data))
		apart = append(apart, train{to: t.to, data: data[:size], segment: size, count: 1})
		data = data[size:]
	}
	sent, err := s.sys.send(apart)
	s.count(apart[:sent]...)
	if err != nil {
		s.dropped(len(apart)-sent, t.to, err)
	}
	return err == nil
}

func (s *Socket) count(sent ...train) {
	var datagrams, bytes, segmented int
	for i := range sent {
		datagrams += sent[i].count
		bytes += len(sent[i].data)
		segmented += min(sent[i].count-1, 1)
	}
	if refused := s.refused.Load(); refused > -refusalMemory {
		s.refused.Store(max(refused-int64(segmented), -refusalMemory))
	}
	s.sends.Add(uint64(len(sent)))
	s.datagrams.Add(uint64(datagrams))
	s.bytes.Add(uint64(bytes))
}

// Stats returns the socket's counters.
func (s *Socket) Stats() Stats {
	return Stats{
		Sends: s.sends.Load(), Datagrams: s.datagrams.Load(), Bytes: s.bytes.Load(),
		SendDrops: s.sendDrops.Load(), ReadDrops: s.sys.readDrops(), Unsegmented: s.unsegmented || s.refused.Load() > 0,
	}.Add(s.ringStats())
}

// Close releases the socket. Calls from other goroutines do nothing from then on.
func (s *Socket) Close() error { return s.sys.close() }
