package xdp

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
)

var (
	here4, there4 = netip.MustParseAddrPort("10.9.0.1:5004"), netip.MustParseAddrPort("198.51.100.7:40000")
	here6, there6 = netip.MustParseAddrPort("[fd00::1]:5004"), netip.MustParseAddrPort("[2001:db8::7]:40000")
)

// newCircle returns one whose counters are about to wrap.
func newCircle[T any]() circle[T] {
	c := circle[T]{new(atomic.Uint32), new(atomic.Uint32), new(atomic.Uint32), new([slots]T)}
	c.producer.Store(math.MaxUint32 - 1000)
	c.consumer.Store(math.MaxUint32 - 1000)
	return c
}

// lateCard reads each frame only as it completes it, at random times and in any order.
type lateCard struct {
	pool     *pool
	rings    []*Ring
	inFlight []descriptor
	stopped  bool
	pauses   int
	random   *rand.Rand
	sent     func(frame []byte)
}

func newLateCard(seed uint64, rings int) *lateCard {
	c := &lateCard{pool: newPool(make([]byte, poolSize), newCircle[uint64]()), random: rand.New(rand.NewPCG(seed, 0)), sent: func([]byte) {}}
	latest := new(atomic.Pointer[view])
	latest.Store(&view{mtu: 9000, mirror: true})
	for range rings {
		r := &Ring{driver: c, pool: c.pool, tx: newCircle[descriptor]()}
		r.head = r.tx.producer.Load()
		r.published, r.flows = r.head, flows{latest: latest, ask: func(from, to netip.Addr) route { return route{source: from, nextHop: to} }, known: map[ends]flow{}}
		c.rings = append(c.rings, r)
	}
	return c
}

func (c *lateCard) wake() int { c.work(c.random.IntN(200)); return 0 }
func (c *lateCard) pause()    { c.pauses++; c.work(math.MaxInt) }

func (c *lateCard) work(frames int) {
	if c.stopped {
		return
	}
	for _, r := range c.rings {
		for at := r.tx.consumer.Load(); at != r.tx.producer.Load() && len(c.inFlight) < slots/2; at = r.tx.consumer.Add(1) {
			c.inFlight = append(c.inFlight, r.tx.slots[at%slots])
		}
	}
	for done := c.pool.completed; frames > 0 && len(c.inFlight) > 0 && done.producer.Load()-done.consumer.Load() < slots; frames-- {
		i, last := c.random.IntN(len(c.inFlight)), len(c.inFlight)-1
		d := c.inFlight[i]
		c.inFlight[i], c.inFlight = c.inFlight[last], c.inFlight[:last]
		if d.offset%pageSize+uint64(d.size) > pageSize {
			panic("a frame crosses a page")
		}
		c.sent(c.pool.memory[d.offset:][:d.size])
		done.slots[(done.producer.Add(1)-1)%slots] = d.offset
	}
}

// slowChecksum is that of RFC 1071, which is zero over data that is right.
func slowChecksum(parts ...[]byte) uint16 {
	total := 0
	for i, b := range slices.Concat(parts...) {
		total += int(b) << (8 * (1 - i%2))
	}
	return uint16(total % 0xffff)
}

// datagramIn checks a frame's lengths and checksums.
func datagramIn(t *testing.T, frame []byte) []byte {
	be, ip := binary.BigEndian, frame[ethernetSize:]
	var udp, addresses []byte
	var right bool
	if be.Uint16(frame[12:]) == ipv4Type {
		udp, addresses = ip[ipv4Size:], ip[12:ipv4Size]
		right = slowChecksum(ip[:ipv4Size]) == 0 && int(be.Uint16(ip[2:])) == len(ip)
	} else {
		udp, addresses = ip[ipv6Size:], ip[8:ipv6Size]
		right = int(be.Uint16(ip[4:])) == len(udp)
	}
	right = right && slowChecksum(addresses, udp[4:6], []byte{0, udpProtocol}, udp) == 0 && be.Uint16(udp[6:]) != 0
	if !right || int(be.Uint16(udp[4:])) != len(udp) {
		t.Fatalf("the headers are wrong: %x", frame[:len(frame)-len(udp)+udpSize])
	}
	return udp[udpSize:]
}

func TestEachFrameIsSentOnceAndWholeHoweverLateTheCardIs(t *testing.T) {
	for seed, largest := range []int{60, 1300, 3900} { // the slots run out first, or the memory does
		const count = 50_000
		card, sizes := newLateCard(uint64(seed), 1+seed), map[uint32]int{}
		card.sent = func(frame []byte) {
			data := datagramIn(t, frame)
			n := binary.BigEndian.Uint32(data)
			if sizes[n] != len(data) || bytes.Count(data[4:], []byte{byte(n)}) != len(data)-4 {
				t.Fatalf("datagram %d was overwritten, or sent twice", n)
			}
			delete(sizes, n)
		}
		for n := range uint32(count) {
			r, e := card.rings[card.random.IntN(len(card.rings))], []ends{{here4, there4}, {here6, there6}}[n%2]
			r.Aim(e.from, e.to)
			room := r.Room(4 + card.random.IntN(largest))
			for room == nil { // the machine held the test up
				card.pause()
				room = r.Room(4)
			}
			copy(room[:cap(room)], bytes.Repeat([]byte{byte(n)}, len(room)+Slack))
			binary.BigEndian.PutUint32(room, n)
			sizes[n] = len(room)
			r.Send()
		}
		for range 100 {
			for _, r := range card.rings {
				r.Flush()
			}
			card.pool.reap()
			card.work(math.MaxInt)
		}
		stats := (&Card{rings: card.rings}).Stats()
		if held := len(card.pool.unfinished) - len(card.pool.free); len(sizes) > 0 || held != len(card.rings) || stats.Datagrams != count || card.pauses == 0 {
			t.Errorf("up to %d bytes: %d datagrams were not sent, and %d blocks are held; %+v, %d pauses", largest, len(sizes), held, stats, card.pauses)
		}
	}
}

func TestACardThatStopsIsWaitedForOnlyOnce(t *testing.T) {
	card := newLateCard(0, 1)
	r := card.rings[0]
	r.Aim(here4, there4)
	for card.stopped = true; r.Room(1200) != nil; {
		r.Send()
	}
	if pauses := card.pauses; r.Room(1200) != nil || card.pauses != pauses || r.Stats().Stalls != 1 {
		t.Errorf("it paused %d more times: %+v", card.pauses-pauses, r.Stats())
	}
	card.stopped = false
	card.pause()
	if card.pause(); r.Room(1200) == nil {
		t.Error("the ring is not used again")
	}
}

func TestSendingAllocatesNothing(t *testing.T) {
	card := newLateCard(0, 1)
	card.inFlight = make([]descriptor, 0, slots)
	if allocations := testing.AllocsPerRun(1000, func() { sendTrain(card.rings[0], here6, there6) }); allocations > 0 {
		t.Errorf("%v allocations", allocations)
	}
}

func sendTrain(r *Ring, from, to netip.AddrPort) {
	r.Aim(from, to)
	for n := 0; n < 28 && r.Room(1100) != nil; n++ {
		r.Send()
	}
	r.Flush()
}

func FuzzSum(f *testing.F) {
	f.Add(bytes.Repeat([]byte{0xff}, 201))
	f.Add(append(bytes.Repeat([]byte{0xff}, 128), 1))
	f.Fuzz(func(t *testing.T, data []byte) {
		got := binary.LittleEndian.AppendUint16(nil, fold(sum(data)))
		if slowChecksum(got) != slowChecksum(data) {
			t.Errorf("%x", got)
		}
	})
}

func BenchmarkHeaders(b *testing.B) {
	for name, e := range map[string]ends{"IPv4": {here4, there4}, "IPv6": {here6, there6}} {
		b.Run(name, func(b *testing.B) {
			f, frame := newFlow(e, route{source: e.from.Addr()}, &view{mtu: 1500, mirror: true}), make([]byte, 1200)
			for b.Loop() {
				f.writeHeaders(frame, 0)
			}
		})
	}
}
