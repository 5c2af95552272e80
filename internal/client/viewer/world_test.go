package viewer

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net/netip"
	"net/url"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/stun/v4"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/assemble"
	"spillway.example/spillway/internal/rtc/transport"
)

const (
	oneWay     = 20 * time.Millisecond
	watchdog   = 600 * time.Millisecond
	heartbeat  = 200 * time.Millisecond
	frameTime  = 40 * time.Millisecond
	frameTicks = 3600
	group      = 25 // frames
	videoType  = 96
	password   = "a-password-of-enough-length"
)

// world is a viewer, its front doors and its edges in virtual time. It is the viewer's driver and observer.
type world struct {
	t        *testing.T
	now      mono.Time
	began    time.Time // by which other goroutines tell the time
	viewer   *Viewer
	identity *transport.Identity
	// door answers an offer at a host; returning nil and nil leaves it unanswered.
	door func(host string) (*dial.Grant, error)

	mailbox sync.Mutex
	events  []event

	edges    []*edge // one per session granted
	requests []request
	left     []string
	frames   []shown
	ended    error
}

type event struct {
	at  mono.Time // zero means at once
	run func(now mono.Time)
}

type request struct {
	at mono.Time
	*url.URL
}

type shown struct {
	at     mono.Time
	number int
	key    bool
}

// inWorld runs a test on a viewer of one stream, whose doors are a, b and c.
func inWorld(t *testing.T, test func(w *world)) {
	synctest.Test(t, func(t *testing.T) {
		identity, err := transport.NewIdentity()
		target, targetErr := ParseTarget("http://a/whep/cup/game?edge=first", []string{"http://b", "http://c"})
		if err != nil || targetErr != nil {
			t.Fatal(err, targetErr)
		}
		w := &world{t: t, now: mono.Start, began: time.Now(), identity: identity}
		w.door = func(string) (*dial.Grant, error) { return w.grant(), nil }
		w.viewer = New(Config{Target: target, Offer: NewOffer(1, 0), Identity: identity, Patient: true, Seed: 1}, w, w)
		defer func() {
			w.viewer.Close()
			for _, e := range w.edges {
				e.close()
			}
			w.run(time.Second)
		}()
		test(w)
		w.checkFrames()
	})
}

func (w *world) run(d time.Duration) {
	due := w.now
	for end := w.now.Add(d); w.now < end; w.now = w.now.Add(time.Millisecond) {
		for _, e := range w.edges {
			e.tick()
		}
		// The viewer is ticked only as its contract demands, so that a missing deadline shows.
		if w.deliver() || w.now >= due {
			due = w.viewer.Tick(w.now)
		}
		time.Sleep(time.Millisecond)
		synctest.Wait()
	}
}

func (w *world) deliver() (delivered bool) {
	w.mailbox.Lock()
	events := w.events
	w.events = nil
	w.mailbox.Unlock()
	for _, e := range events {
		if e.at <= w.now {
			e.run(w.now)
			delivered = true
		} else {
			w.at(e.at, e.run)
		}
	}
	return delivered
}

func (w *world) at(t mono.Time, run func(mono.Time)) {
	w.mailbox.Lock()
	defer w.mailbox.Unlock()
	w.events = append(w.events, event{t, run})
}

// checkFrames holds every test to the promises on order and chains.
func (w *world) checkFrames() {
	last := shown{number: -2}
	for _, f := range w.frames {
		if f.number <= last.number || !f.key && f.number != last.number+1 {
			w.t.Fatalf("frame %+v followed %+v", f, last)
		}
		last = f
	}
}

// longestGap returns the longest wait between two frames, or since the last.
func (w *world) longestGap() time.Duration {
	gap := w.now.Sub(w.frames[len(w.frames)-1].at)
	for i := 1; i < len(w.frames); i++ {
		gap = max(gap, w.frames[i].at.Sub(w.frames[i-1].at))
	}
	return gap
}

// live returns the number of the newest frame.
func (w *world) live() int { return int(w.now.Sub(mono.Start) / frameTime) }

func (w *world) grant() *dial.Grant {
	name := "edge-" + string(rune('0'+len(w.edges)))
	w.edges = append(w.edges, &edge{world: w, name: name, sent: map[uint16][]byte{}})
	return &dial.Grant{Node: name, Location: name, Ticket: "from-" + name, Answer: &dial.Answer{
		Credentials: transport.Credentials{Ufrag: name, Password: password}, Fingerprint: w.identity.Fingerprint(),
		Candidates: []transport.Candidate{{Addr: netip.MustParseAddrPort("192.0.2.1:1")}},
		Lines:      []dial.Line{{Formats: video.Formats, Extensions: extensions, Source: dial.Source{SSRC: 7, RTX: 8}}},
	}}
}

func (w *world) Request(now mono.Time, target, _ string, done func(mono.Time, *dial.Grant, error)) {
	u, _ := url.Parse(target)
	w.requests = append(w.requests, request{now, u})
	grant, err := w.door(u.Host)
	answered := now.Add(2 * oneWay)
	if grant == nil && err == nil {
		answered, err = now.Add(RequestTimeout), errors.New("timed out")
	}
	w.at(answered, func(now mono.Time) { done(now, grant, err) })
}

func (w *world) Patch(mono.Time, string, dial.Doors, dial.Choice, func(mono.Time, bool, error)) {}

func (w *world) Wire(name string, receiver dial.Receiver) dial.Wire {
	e := w.edges[slices.IndexFunc(w.edges, func(e *edge) bool { return e.name == name })]
	e.viewer = receiver
	return e
}

func (w *world) Frame(now mono.Time, _ int, _ media.Codec, f *assemble.Frame) {
	w.frames = append(w.frames, shown{now, int(f.Timestamp / frameTicks), f.Key})
}

func (w *world) Leave(location string)                { w.left = append(w.left, location) }
func (w *world) Ended(_ mono.Time, err error)         { w.ended = err }
func (w *world) Asking(mono.Time)                     {}
func (w *world) Failed(mono.Time, error)              {}
func (w *world) Admitted(mono.Time, int, *dial.Grant) {}
func (w *world) Connected(mono.Time)                  {}
func (w *world) NACKed(mono.Time, int)                {}
func (w *world) AskedKeyframe(mono.Time)              {}

// edge is one session at a scripted server, and the wire to it. It starts from
// the latest keyframe whatever the viewer's cursor, and sends VP8 in two packets a frame.
type edge struct {
	*world
	name   string
	viewer dial.Receiver
	dtls   *transport.DTLS
	keys   *transport.Keys

	dead, unfed bool
	lose        func(number uint16) bool
	burst       int                   // how many of the viewer's datagrams are lost after its first check
	deaf        int                   // and how many before it
	up, down    func() bool           // if set, whether the next datagram is lost on its way to the edge, or from it
	from        int                   // if set, the frame to start at
	exactly     bool                  // it does so even if a later keyframe is live
	slowKeys    time.Duration         // how long each of its flights is held up
	late        int                   // frames by which it trails
	drainAfter  int                   // if set, the frame that it names as the cursor
	oneGroup    bool                  // it sends no keyframe after that at from
	ahead       int                   // ticks by which its timeline leads
	publication media.PublicationName // if set, it names its keyframes

	next                     int // frame
	number, repairs, overall uint16
	sent                     map[uint16][]byte
	feedback                 []rtcp.Packet
	flights                  []string // the viewer's
	checks                   int
	spoke                    mono.Time
}

func (e *edge) Post(f func(mono.Time)) { e.at(0, f) }
func (e *edge) Close()                 {}

func (e *edge) Send(_ transport.Candidate, datagram []byte) {
	datagram = bytes.Clone(datagram)
	e.at(e.now.Add(oneWay), func(mono.Time) {
		switch {
		case e.up != nil && e.up():
		case e.deaf > 0:
			e.deaf--
		case e.checks > 0 && e.burst > 0:
			e.burst--
		case !e.dead:
			e.receive(datagram)
		}
	})
}

func (e *edge) close() {
	if e.dtls != nil {
		e.dtls.Close()
	}
}

func (e *edge) toViewer(datagram []byte) {
	if !e.dead && (e.down == nil || !e.down()) {
		e.at(e.now.Add(oneWay), func(now mono.Time) { e.viewer.Receive(now, transport.Candidate{}, datagram) })
	}
}

func (e *edge) receive(datagram []byte) {
	switch transport.Classify(datagram) {
	case transport.KindSTUN:
		var check stun.Message
		_ = stun.Decode(datagram, &check)
		e.checks++
		e.toViewer(stun.MustBuild(&check, stun.BindingSuccess, stun.NewShortTermIntegrity(password)).Raw)
		if e.dtls != nil {
			e.dtls.Checked()
		}
	case transport.KindDTLS:
		e.handshake(datagram)
	case transport.KindRTCP:
		compound, _ := e.keys.OpenRTCP(datagram)
		packets, err := rtcp.Unmarshal(compound)
		if err != nil {
			e.t.Errorf("unreadable RTCP: %v", err)
		}
		e.feedback = append(e.feedback, packets...)
		for _, nack := range ofType[*rtcp.TransportLayerNack](packets) {
			e.repair(nack)
		}
	}
}

func (e *edge) handshake(datagram []byte) {
	if e.dtls == nil {
		e.dtls = transport.StartDTLS(transport.DTLSConfig{
			Identity: e.identity, RemoteFingerprint: e.identity.Fingerprint(),
			Send: func(datagram []byte) {
				datagram = bytes.Clone(datagram)
				e.at(mono.Start.Add(time.Since(e.began)+e.slowKeys), func(mono.Time) { e.toViewer(datagram) })
			},
			Done: func(keys *transport.Keys, _ error) {
				e.Post(func(mono.Time) {
					if e.keys, e.next = keys, e.from; !e.exactly {
						e.next = max(e.from, e.live()/group*group)
					}
				})
			},
		})
	}
	e.flights = append(e.flights, string(datagram))
	e.dtls.Receive(datagram)
}

func (e *edge) repair(nack *rtcp.TransportLayerNack) {
	for _, pair := range nack.Nacks {
		for _, number := range pair.PacketList() {
			var packet rtp.Packet
			if packet.Unmarshal(e.sent[number]) == nil {
				e.repairs++
				packet.SSRC, packet.PayloadType, packet.SequenceNumber = 8, videoType+1, e.repairs
				packet.Payload = append(binary.BigEndian.AppendUint16(nil, number), packet.Payload...)
				e.send(&packet, false)
			}
		}
	}
}

func (e *edge) beat() {
	report, _ := (&rtcp.SenderReport{SSRC: 7}).Marshal()
	sealed, _ := e.keys.SealRTCP(report)
	e.toViewer(sealed)
	e.spoke = e.now
}

func (e *edge) tick() {
	if e.keys != nil && !e.unfed && e.now.Sub(e.spoke) >= heartbeat {
		e.beat()
	}
	for ; e.keys != nil && !e.unfed && e.next <= e.live()-e.late; e.next++ {
		key := e.next%group == 0 && (!e.oneGroup || e.next == e.from)
		if key && e.drainAfter != 0 && e.next > e.drainAfter {
			return
		}
		first := []byte{0x10, 1, 0, 0, 0x9d, 0x01, 0x2a, 16, 0, 16, 0}
		if key {
			first[1] = 0
		}
		e.sendMedia(first, false)
		e.sendMedia([]byte{0, 0, byte(e.next >> 8), byte(e.next)}, true)
	}
}

func (e *edge) sendMedia(payload []byte, last bool) {
	e.number++
	packet := rtp.Packet{Payload: payload, Header: rtp.Header{
		Version: 2, Marker: last, PayloadType: videoType, SSRC: 7, SequenceNumber: e.number, Timestamp: uint32(e.next*frameTicks + e.ahead),
	}}
	if e.drainAfter != 0 {
		packet.CSRC = []uint32{uint32(e.drainAfter * frameTicks)}
	}
	if e.publication != 0 && e.next%group == 0 {
		packet.CSRC = append(packet.CSRC, uint32(e.publication))
	}
	e.sent[e.number], _ = packet.Marshal()
	e.send(&packet, e.lose != nil && e.lose(e.number))
}

func (e *edge) send(packet *rtp.Packet, lost bool) {
	e.overall++
	e.spoke = e.now
	_ = packet.SetExtension(video.Extension(dial.TransportCCURI), binary.BigEndian.AppendUint16(nil, e.overall))
	plain, _ := packet.Marshal()
	if sealed, _ := e.keys.SealRTP(plain); !lost {
		e.toViewer(sealed)
	}
}

func ofType[T rtcp.Packet](packets []rtcp.Packet) (chosen []T) {
	for _, packet := range packets {
		if p, ok := packet.(T); ok {
			chosen = append(chosen, p)
		}
	}
	return chosen
}
