package transport

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/dtls/v3/pkg/protocol/recordlayer"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/stack"
)

// A peer that has checked more than patientChecks times and not answered our flight has probably lost it.
// It gets the flight again with each check, but only up to lastCheck, since a check is far smaller.
const patientChecks, lastCheck = 3, 20

// verifyWithin is how long Pion is given to read an alert. It says nothing of one that is forged.
const verifyWithin = time.Second

// DTLS is one side of a DTLS-SRTP association. Its methods may be called from
// any goroutine, and none blocks.
//
// A live Pion connection holds three goroutines and some 40 kB, which is more than all else that a viewer costs.
// So it is closed in private as soon as it has given the keys, while it is still in the cache. What remains is
// our last flight, in case that was lost; the close_notify that Pion wrote, to be sent when the session ends;
// and enough state for Pion to verify the peer's.
type DTLS struct {
	config DTLSConfig

	mu      sync.Mutex
	live    *liveHandshake // nil once Pion's connection is gone
	state   association    // set if the handshake has succeeded
	closed  bool
	held    bool // our last flight may not leave yet
	goodbye []byte
	flight  []byte // the last that we sent, until the peer surely has it; each of ours is one datagram
	checks  int    // by the peer, since that flight first left
	last    lastFlight
	alerts  *pipe // the peer's sealed alerts, while any wait to be verified
	later   *pipe // those of them that came after the first, and perhaps too late
}

// association is a handshake that has succeeded.
type association interface {
	// MarshalBinary writes it as a dtls.State does.
	MarshalBinary() ([]byte, error)
	// endedBy reports whether one of the sealed alerts in a pipe is the peer's goodbye.
	endedBy(alerts *pipe, config *DTLSConfig) bool
}

// liveHandshake is what a DTLS needs only while it has Pion's connection.
type liveHandshake struct {
	pipe        *pipe
	ctx         context.Context
	interrupt   context.CancelCauseFunc
	started     bool
	conn        *dtls.Conn // nil until it is open
	overhearing bool
	flightAt    mono.Time // when our last flight first left
	afterwards  func()    // see AfterClose
}

// StartDTLS begins a handshake.
func StartDTLS(config DTLSConfig) *DTLS {
	d := newDTLS(config)
	d.start()
	return d
}

// newDTLS returns a handshake that has no goroutine and no connection until it is started, or receives a datagram.
func newDTLS(config DTLSConfig) *DTLS {
	d := &DTLS{config: config}
	d.live = &liveHandshake{pipe: newPipe(d.send, config.Turns)}
	d.live.ctx, d.live.interrupt = context.WithCancelCause(context.Background())
	return d
}

// start begins the handshake, unless it has begun.
func (d *DTLS) start() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.startLocked()
}

func (d *DTLS) startLocked() {
	if live := d.live; live != nil && !live.started {
		live.started = true
		go d.run(live)
	}
}

func (d *DTLS) run(live *liveHandshake) {
	live.pipe.takeTurn()
	stack.Reserve()
	shake := d.shakeByPion
	if d.config.Lean {
		shake = d.shakeLean
	}
	keys, err := shake(live)
	_ = live.pipe.Close()
	d.mu.Lock()
	d.live = nil
	if d.config.Client || err != nil {
		d.flight = nil // only a server's last flight goes unanswered
	}
	if d.alerts != nil && err == nil {
		defer d.verifyAlerts(d.alerts)
	}
	d.mu.Unlock()
	d.config.Done(keys, err)
	if live.afterwards != nil {
		live.afterwards()
	}
}

// shakeByPion takes Pion's connection through its whole life.
func (d *DTLS) shakeByPion(live *liveHandshake) (*Keys, error) {
	if err := context.Cause(live.ctx); err != nil {
		return nil, err
	}
	conn, err := d.config.open(live.pipe)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	d.mu.Lock()
	live.conn = conn
	d.mu.Unlock()
	limit := time.AfterFunc(HandshakeLimit, func() { live.interrupt(os.ErrDeadlineExceeded) })
	defer limit.Stop()
	if err := conn.HandshakeContext(live.ctx); err != nil {
		if cause := context.Cause(live.ctx); !errors.Is(cause, errOverheard) {
			return nil, cmp.Or(cause, err)
		}
	}
	state, _ := conn.ConnectionState()
	profile, ok := conn.SelectedSRTPProtectionProfile()
	if !ok {
		return nil, errors.New("the peer chose no SRTP profile")
	}
	state.PeerCertificates = nil // they have been checked
	d.mu.Lock()
	d.state = pionState{&state}
	d.mu.Unlock()
	return NewKeys(&state, profile, d.config.Client)
}

// send passes on what Pion writes, but keeps its close_notify for the end of the session.
func (d *DTLS) send(datagram []byte) {
	d.mu.Lock()
	switch {
	case isAlert(datagram):
		if d.state != nil && !d.closed {
			d.goodbye, datagram = bytes.Clone(datagram), nil
		}
	case d.state == nil && len(datagram) != len(d.flight): // one of the same length is Pion's own repeat
		d.flight, d.checks = bytes.Clone(datagram), 0
		if d.live != nil {
			d.live.flightAt = mono.Now()
		}
		fallthrough
	default:
		if d.config.Sparing {
			datagram = d.last.form(mono.Now(), datagram, d.config.Brittle)
		}
		if d.held && changesCipher(datagram) {
			datagram = nil
		}
	}
	d.mu.Unlock()
	if datagram != nil {
		d.config.Send(datagram)
	}
}

// Repeat sends the last flight again, if the handshake is under way. It costs no computing, and a peer that has the flight ignores it.
// Pion's own repeats come ever more rarely: too few to outlast a burst of loss, and long after one has ended.
func (d *DTLS) Repeat() {
	d.mu.Lock()
	flight, done := d.flight, d.state != nil
	d.mu.Unlock()
	if flight != nil && !done {
		d.send(flight)
	}
}

// Checked notes a connectivity check by the peer, and repeats a flight that seems lost.
func (d *DTLS) Checked() {
	d.mu.Lock()
	lost := false
	if d.live != nil && !d.live.pipe.waiting() { // otherwise it is the peer that waits for us
		d.checks++
		lost = patientChecks < d.checks && d.checks <= lastCheck
	}
	d.mu.Unlock()
	if lost {
		d.Repeat()
	}
}

// owedSince returns since when the peer has owed its next flight: now if it owes none, and zero if that is the first of all.
func (d *DTLS) owedSince(now mono.Time) mono.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.live == nil || d.live.pipe.waiting() {
		return now
	}
	return d.live.flightAt
}

func isAlert(record []byte) bool { return protocol.ContentType(record[0]) == protocol.ContentTypeAlert }

func isSealed(record []byte) bool {
	var header recordlayer.Header
	return header.Unmarshal(record) == nil && header.Epoch > 0
}

// Receive takes a datagram that Classify calls KindDTLS. It does not keep it.
func (d *DTLS) Receive(datagram []byte) {
	var again []byte
	d.mu.Lock()
	switch {
	case d.closed:
	case isAlert(datagram) && isSealed(datagram):
		d.holdAlert(datagram)
	case d.live != nil:
		d.live.pipe.receive(datagram)
		d.startLocked()
	case changesCipher(datagram): // the client repeats its last flight, so ours was lost (RFC 6347, section 4.2.4)
		again = d.flight
	}
	d.mu.Unlock()
	if again != nil {
		d.send(again)
	}
}

// holdAlert has a sealed alert verified, once the handshake has succeeded. It needs the lock.
func (d *DTLS) holdAlert(datagram []byte) {
	if d.config.PeerClosed == nil {
		return
	}
	first := d.alerts == nil
	if first {
		d.alerts = newPipe(func([]byte) {}, nil)
	} else {
		if d.later == nil {
			d.later = newPipe(func([]byte) {}, nil)
		}
		d.later.receive(datagram)
	}
	// The alert goes in before its reader starts, since a lean handshake's does not wait for one.
	if d.alerts.receive(datagram); first && d.live == nil && d.state != nil {
		go d.verifyAlerts(d.alerts)
	}
}

// verifyAlerts learns whether an alert is the peer's.
func (d *DTLS) verifyAlerts(p *pipe) {
	ended := d.state.endedBy(p, &d.config)
	if ended {
		d.config.PeerClosed()
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if ended || d.closed {
		d.later = nil
	}
	if d.alerts, d.later = d.later, nil; d.alerts != nil {
		go d.verifyAlerts(d.alerts)
	}
}

// pionState is the association of Pion's connection, or of any handshake that another edge has made.
type pionState struct{ *dtls.State }

// endedBy revives the connection for a moment. Nothing that it writes is sent, so no nonce is used twice on the wire.
func (s pionState) endedBy(alerts *pipe, config *DTLSConfig) bool {
	conn, err := dtls.ResumeWithOptions(s.State, alerts, pipeAddr, config.options()...)
	if err != nil {
		return false
	}
	defer conn.Close()
	end := time.Now().Add(verifyWithin)
	_ = conn.SetReadDeadline(end) // it never fails
	for time.Now().Before(end) {
		if _, err := conn.Read(nil); errors.Is(err, io.EOF) {
			return true
		}
	}
	return false
}

// Settle drops our last flight. Call it once an SRTP or SRTCP packet has shown that the peer has finished too.
func (d *DTLS) Settle() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.flight = nil
}

// Close abandons the handshake, or says goodbye if it was done.
func (d *DTLS) Close() {
	if goodbye := d.end(); goodbye != nil {
		d.config.Send(goodbye)
	}
}

// AfterClose runs f once nothing more will be sent, which is at once unless the handshake was under way. Call it once, after Close.
func (d *DTLS) AfterClose(f func()) {
	d.mu.Lock()
	live := d.live
	if live != nil {
		live.afterwards = f
	}
	d.mu.Unlock()
	if live == nil {
		f()
	}
}

// end is Close without the sending. It returns the close_notify, if there is one.
func (d *DTLS) end() (goodbye []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	goodbye, d.goodbye, d.closed = d.goodbye, nil, true
	if d.live != nil {
		d.live.interrupt(net.ErrClosed)
		d.startLocked() // so that it ends, if it never began
	}
	return goodbye
}
