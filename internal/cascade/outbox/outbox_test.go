package outbox

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/host"
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/rtc/transport"
	"spillway.example/spillway/internal/rtc/udp"
)

// rig is an outbox on a machine of many cores, where each send takes a fixed time and reaches its child at once.
type rig struct {
	host.Machine
	host.Port
	t        *testing.T
	outbox   *Outbox
	children []*child // by port
	sendTime time.Duration

	mu                          sync.Mutex
	sends, sending, mostSending int
}

// child checks that its messages come intact and in order.
type child struct {
	link            *Link
	keys            *transport.Keys
	reader          Reader
	next            uint64
	got, datagrams  int
	longest, latest time.Duration // delays
}

type secret byte

func (s secret) ExportKeyingMaterial(_ string, _ []byte, size int) ([]byte, error) {
	return bytes.Repeat([]byte{byte(s)}, size), nil
}

func newRig(t *testing.T, workers, children int, sendTime time.Duration) *rig {
	r := &rig{t: t, sendTime: sendTime}
	r.outbox = New(testkit.Must(udp.Listen(r.Addr(), udp.Options{Host: host.Host{Simulated: r}})), workers)
	for i := range children {
		ours, theirs := testkit.Must(transport.NewKeys(secret(i), transport.AESGCM, false)), testkit.Must(transport.NewKeys(secret(i), transport.AESGCM, true))
		r.children = append(r.children, &child{link: NewLink(ours, udp.Path{Peer: netip.AddrPortFrom(r.Addr().Addr(), uint16(i))}, uint32(i)), keys: theirs})
	}
	return r
}

func (r *rig) Bind(netip.AddrPort, bool) (host.Port, error) { return r, nil }
func (*rig) Addr() netip.AddrPort                           { return netip.MustParseAddrPort("127.0.0.1:1") }

func (r *rig) Share() host.Port { return r }

func (r *rig) Send(to netip.AddrPort, data []byte, segment int) {
	r.mu.Lock()
	r.sends, r.sending, r.mostSending = r.sends+1, r.sending+1, max(r.mostSending, r.sending+1)
	r.mu.Unlock()
	time.Sleep(r.sendTime/2 + rand.N(r.sendTime))
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sending--
	c := r.children[to.Port()]
	for datagram := range slices.Chunk(data, segment) {
		var header rtp.Header
		payload, err := c.keys.OpenRTP(datagram, &header)
		if c.datagrams++; err != nil || len(datagram) > 1232 {
			r.t.Errorf("a datagram of %d bytes gives %v", len(datagram), err)
		}
		c.reader.Read(&header, payload, func(got []byte) {
			number, at := binary.BigEndian.Uint64(got), mono.Time(binary.BigEndian.Uint64(got[8:]))
			if number < c.next || !bytes.Equal(got, message(number, at)) {
				r.t.Errorf("message %d is damaged, or came after %d", number, c.next-1)
			}
			c.next, c.got, c.latest = number+1, c.got+1, mono.Now().Sub(at)
			c.longest = max(c.longest, c.latest)
		})
	}
}

func message(number uint64, at mono.Time) []byte {
	head := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, number), uint64(at))
	return append(head, bytes.Repeat([]byte{byte(number)}, int(number*397%(wire.MaxMessage-15)))...)
}

// play gives every child a frame of some messages each millisecond, and returns how many messages each was given.
func (r *rig) play(d time.Duration, frameSize func() int) (count int) {
	for ms := range d.Milliseconds() {
		var frame [][]byte
		for range frameSize() {
			frame, count = append(frame, message(uint64(count), mono.Now())), count+1
		}
		for _, c := range r.children {
			r.outbox.Add(c.link, frame)
		}
		if r.outbox.Flush(mono.Now()); ms%100 == 0 {
			r.outbox.Adapt(mono.Now())
		}
		time.Sleep(time.Millisecond)
	}
	r.outbox.Close()
	return count
}

func one() int { return 1 }

func TestManyWorkersKeepEachLinkWholeAndInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 4, 12, 500*time.Microsecond)
		r.outbox.SetLossy(r.children[0].link, true)
		r.children[1].link.index = 1<<16 - 100 // so that its sequence numbers wrap
		count := r.play(400*time.Millisecond, func() int { return 1 + rand.IntN(4) + 100*(rand.IntN(100)/99) })
		for i, c := range r.children {
			if c.got != count || (c.datagrams == count) != (i == 0) {
				t.Errorf("child %d got %d of %d messages, in %d datagrams", i, c.got, count, c.datagrams)
			}
		}
		if r.mostSending < 2 || r.mostSending > 4 {
			t.Errorf("%d workers sent at once", r.mostSending)
		}
	})
}

func TestAQuietOutboxSendsAtOnceOnOneWorker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 4, 5, 10*time.Microsecond)
		if r.play(time.Second, one); r.children[4].longest > 100*time.Microsecond || r.mostSending != 1 {
			t.Errorf("a message took %v, and %d workers sent at once", r.children[4].longest, r.mostSending)
		}
	})
}

func TestABusyOutboxSavesSendsByHoldingMessagesBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 4, 20, 40*time.Microsecond)
		count := r.play(2*time.Second, one)
		if last := r.children[19]; last.got != count || last.longest > maxHold || r.sends > 20*count/2 {
			t.Errorf("%d of %d messages came, within %v; all children took %d sends", last.got, count, last.longest, r.sends)
		}
	})
}

func TestAnOverloadedOutboxDropsWhatIsOld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, 10, 20*time.Millisecond)
		count := r.play(3*time.Second, func() int { return 2 })
		for i, c := range r.children {
			if c.got == 0 || c.got == count || c.longest > 2*maxAge {
				t.Errorf("child %d got %d of %d messages, within %v", i, c.got, count, c.longest)
			}
		}
	})
}
