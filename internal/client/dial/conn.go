package dial

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/rtc/transport"
)

// ErrSilent ends a session whose server has stopped answering.
var ErrSilent = errors.New("the server went silent")

const (
	// feedbackQueue holds many seconds of an origin's RTCP.
	feedbackQueue = 1024
	// consentLife is how long a connected session goes on without a word from the server (RFC 7675).
	consentLife = 30 * time.Second
)

// Feedback is a compound RTCP packet and when it arrived.
type Feedback struct {
	At       mono.Time
	Compound []byte
}

// Call describes a session for sending.
type Call struct {
	Signaller Signaller
	URL       string
	Lines     []Line
	Options   Options
	Identity  *transport.Identity // nil for a new one
	// Via, if set, maps each of the server's UDP addresses to the one to send to, such as a proxy's.
	// TCP is then not used.
	Via func(netip.AddrPort) netip.AddrPort
}

// Conn is a connected session on real sockets. It is safe for concurrent use.
type Conn struct {
	Grant *Grant

	call      Call
	loop      *Loop
	peer      *Peer
	wire      *closingWire
	patience  time.Duration // how long the server may leave checks unanswered; the loop owns it
	feedback  chan Feedback
	connected chan struct{}
	ctx       context.Context
	end       context.CancelCauseFunc
}

// Granted is a session that has yet to connect.
type Granted struct {
	*Grant
	call  Call
	local Local
}

// Ask makes an offer. A refusal is a *RefusedError.
func Ask(ctx context.Context, call Call) (_ *Granted, err error) {
	if call.Identity == nil {
		if call.Identity, err = transport.NewIdentity(); err != nil {
			return nil, err
		}
	}
	local := NewLocal(call.Identity)
	grant, err := call.Signaller.Post(ctx, call.URL, local.Offer(call.Lines))
	if err != nil {
		return nil, err
	}
	return &Granted{grant, call, local}, nil
}

// Connect returns once media can flow. It fails with ErrSilent if the server leaves checks unanswered for as long as silence.
func (g *Granted) Connect(ctx context.Context, silence time.Duration) (*Conn, error) {
	grant, call := g.Grant, g.call
	if call.Via != nil {
		grant.Answer.Candidates = slices.DeleteFunc(grant.Answer.Candidates, func(c transport.Candidate) bool { return c.TCP })
		for i, candidate := range grant.Answer.Candidates {
			grant.Answer.Candidates[i].Addr = call.Via(candidate.Addr)
		}
	}
	c := &Conn{Grant: grant, call: call, patience: silence, connected: make(chan struct{}), feedback: make(chan Feedback, feedbackQueue)}
	c.ctx, c.end = context.WithCancelCause(context.Background())
	c.loop = NewLoop(c.tick)
	wire := call.Options.Wire
	if wire == nil {
		wire = (*Loop).Wire
	}
	c.loop.Do(func(now mono.Time) {
		events := connEvents{c}
		c.wire = &closingWire{Wire: wire(c.loop, events), emptied: make(chan struct{})}
		c.peer = NewPeer(now, g.local, grant.Answer, call.Options, c.wire, events)
	})
	select {
	case <-c.connected:
		return c, nil
	case <-c.ctx.Done():
	case <-ctx.Done():
		c.end(context.Cause(ctx))
	}
	go c.Close()
	return nil, fmt.Errorf("connecting to the media port: %w", c.Err())
}

func (c *Conn) tick(now mono.Time) mono.Time {
	giveUp := c.peer.Heard().Add(c.patience)
	if now >= giveUp {
		c.end(ErrSilent)
	}
	if c.ctx.Err() != nil {
		return mono.Never
	}
	return min(giveUp, c.peer.Tick(now))
}

// WriteRTP sends a packet. It encrypts in place, and avoids a copy if the slice has 16 bytes of spare capacity.
func (c *Conn) WriteRTP(packet []byte) { c.loop.Do(func(mono.Time) { c.peer.WriteRTP(packet) }) }

// WriteRTCP is WriteRTP for a compound RTCP packet.
func (c *Conn) WriteRTCP(compound []byte) { c.loop.Do(func(mono.Time) { c.peer.WriteRTCP(compound) }) }

// Feedback yields the server's compound RTCP packets. They are dropped while the channel is full.
func (c *Conn) Feedback() <-chan Feedback { return c.feedback }

// Silence returns how long ago the server was last heard. A quiet one is checked every 300 ms.
func (c *Conn) Silence() (silence time.Duration) {
	c.loop.Do(func(now mono.Time) { silence = now.Sub(c.peer.Heard()) })
	return silence
}

// Done is closed when the session has ended. It must still be closed or abandoned.
func (c *Conn) Done() <-chan struct{} { return c.ctx.Done() }

// Err says why the session ended: ErrSilent, ErrClosedByServer, net.ErrClosed or a failed handshake.
func (c *Conn) Err() error { return context.Cause(c.ctx) }

// Close ends the session and tells the server, waiting a second at most.
func (c *Conn) Close() {
	c.end(net.ErrClosed)
	c.loop.Do(func(mono.Time) { c.peer.Close() })
	late := time.After(time.Second)
	c.call.Signaller.Leave(c.Grant.Location, c.Grant.Doors...)
	select { // the process may be about to exit, and no door may have answered
	case <-c.wire.emptied:
	case <-late:
	}
}

// Fail is Close for a sender whose source has failed. It sends no DTLS goodbye, which cannot say that.
func (c *Conn) Fail() {
	c.Abandon()
	c.call.Signaller.Leave(c.Grant.Location+"?failed", c.Grant.Doors...)
}

// Abandon ends the session without a word to the server, as a crash would.
func (c *Conn) Abandon() {
	c.end(net.ErrClosed)
	c.loop.Do(func(mono.Time) { c.peer.Abandon() })
}

// closingWire tells when its wire has been closed, and what was waiting has left.
type closingWire struct {
	Wire
	closed  bool
	emptied chan struct{}
}

func (w *closingWire) Close() {
	if w.Wire.Close(); w.closed {
		return
	}
	w.closed = true
	go func() {
		defer close(w.emptied)
		if sockets, queues := w.Wire.(loopWire); queues {
			sockets.writers.Wait()
		}
	}()
}

// connEvents keeps the Peer's callbacks out of Conn's method set.
type connEvents struct{ *Conn }

func (c connEvents) Receive(now mono.Time, from transport.Candidate, datagram []byte) {
	c.peer.Receive(now, from, datagram)
}

func (c connEvents) RTCP(now mono.Time, compound []byte) {
	select {
	case c.feedback <- Feedback{At: now, Compound: bytes.Clone(compound)}:
	default:
	}
}

func (c connEvents) Connected(mono.Time) {
	c.patience = consentLife
	close(c.connected)
}

func (c connEvents) RTP(mono.Time, *rtp.Header, []byte) {}
func (c connEvents) Failed(_ mono.Time, err error)      { c.end(err) }
