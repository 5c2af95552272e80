package transport

import (
	"bytes"
	"slices"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/prefetch"
	"spillway.example/spillway/internal/base/pressure"
)

const (
	// consentLimit ends a session that has sent nothing authentic for this long (RFC 7675).
	consentLimit = 30 * time.Second
	// maxEarly bounds the packets kept from a peer that finishes its handshake a moment before us.
	// A sender begins with a keyframe on every layer, and may not repair what we drop of them.
	maxEarly, maxEarlyMedia = 32, 512
	// skippedBehind is how much longer than it was asked to a shard skips reports, while it is behind.
	skippedBehind = 100 * time.Millisecond
)

// Conn is a session as its handler sees it. It belongs to the owning shard.
type Conn struct {
	session *Session
	handler Handler
	closed  bool

	skipUntil mono.Time

	counts   Counts
	lease    Lease
	standby  *standby  // nil once the session is this edge's
	takeover *takeover // nil but in the first seconds after a migration

	path   path                 // where media goes
	shared atomic.Pointer[path] // the same, for the handshake's goroutines
	routes []route              // every path that has passed a check, oldest first
	heard  mono.Time            // the last authentic packet on path
	// challenge is nil until the peer has asked for its media at another host.
	challenge     *challenge
	check         *challenge // nil unless Check awaits an answer
	checkAnswered mono.Time
	reading       *FlagReading // the latest
	flagged       bool         // see SetFlag

	dtls      *DTLS
	prompter  *prompter   // nil but in a viewer's handshake
	keys      *Keys       // nil until connected
	connected atomic.Bool // the same, for other shards
	settled   bool
	early     [][]byte
	sources   []uint32 // a sender's SSRCs, which the directory has too

	urgency Urgency // of the tick being booked
	late    time.Duration
	queued  time.Duration
}

func (c *Conn) shard() *shard { return c.session.owner.Load() }

// receive takes anything but a check from a path that has passed a check.
func (c *Conn) receive(now mono.Time, from path, datagram []byte) {
	kind := Classify(datagram)
	switch {
	case !c.closed && c.standby != nil && kind == KindSTUN:
		c.standbyAnswered(now, from, datagram)
	case c.closed || c.dtls == nil || c.standby != nil:
	case kind == KindSTUN:
		c.consented(now, from, datagram)
	case kind == KindDTLS:
		if c.keys == nil && from != c.path { // the peer has had our answer to a check there, which other paths may lose
			c.follow(now, from)
			c.heardOn(now, from)
		}
		c.session.shaking.Store(true)
		c.dtls.Receive(datagram)
	case c.keys == nil:
		if len(c.early) < maxEarly || c.session.remote.Sends && len(c.early) < maxEarlyMedia {
			c.early = append(c.early, bytes.Clone(datagram))
		}
		if kind == KindRTP {
			c.dtls.overhear(datagram)
		}
	case kind == KindRTCP && c.skips(now) && from == c.path && c.keys.loneReport(datagram):
		c.heard = now // it is not authentic, but the last that was came a moment ago
	case kind == KindRTCP:
		prefetch.Value(c.keys.in)
		if compound, err := c.keys.OpenRTCP(datagram); err == nil {
			c.authentic(now, from)
			c.handler.RTCP(now, c, compound)
		}
	case kind == KindRTP:
		c.receiveRTP(now, from, datagram)
	}
}

func (c *Conn) receiveRTP(now mono.Time, from path, datagram []byte) {
	header := &c.shard().header
	switch payload, fresh, err := c.keys.openRTP(datagram, header); {
	case err != nil:
	case fresh:
		// A sender gets only feedback, so its media may lead it to another host. ffmpeg answers no challenge.
		if c.session.remote.Sends && now.Sub(c.heard) > abandonedAfter {
			c.moveTo(from)
		}
		if c.session.remote.Sends && !slices.Contains(c.sources, header.SSRC) {
			c.sources = append(c.sources, header.SSRC)
			c.session.endpoint.sessions.addSource(c.session, header.SSRC)
		}
		c.authentic(now, from)
		c.handler.RTP(now, c, header, payload)
	default:
		if h, ok := c.handler.(RepeatHandler); ok {
			h.Repeat(now, header, payload)
		}
	}
}

// receiveUnchecked takes RTP from a path that has passed no check, as a sender's does until its next one when its NAT
// changes address. That path is sent nothing, and does not keep the session alive.
func (c *Conn) receiveUnchecked(now mono.Time, _ path, datagram []byte) {
	if c.closed {
		return
	}
	header := &c.shard().header
	if payload, err := c.keys.OpenRTP(datagram, header); err == nil {
		c.handler.RTP(now, c, header, payload)
	}
}

// Settled reports whether any RTP or RTCP has come from the peer.
func (c *Conn) Settled() bool { return c.settled }

func (c *Conn) authentic(now mono.Time, from path) {
	if !c.settled {
		c.settled = true
		c.dtls.Settle()
	}
	c.heardOn(now, from)
}

func (c *Conn) dtlsConfig() DTLSConfig {
	s := c.session
	return DTLSConfig{
		Client: s.remote.Passive, Sparing: s.remote.Sends, Identity: s.endpoint.identity, RemoteFingerprint: s.remote.Fingerprint,
		Lean: !s.remote.Passive && !s.remote.Sends, Brittle: s.remote.Brittle, Turns: s.remote.Turns,
		Send: func(datagram []byte) {
			c.shared.Load().write(c.shard().socket, datagram)
			c.shard().throttle.aside.Add(1)
		},
		Done:       func(keys *Keys, err error) { s.Do(func(now mono.Time) { c.handshakeDone(now, keys, err) }) },
		PeerClosed: s.CloseForPeer,
	}
}

func (c *Conn) startHandshake() {
	s := c.session
	c.dtls = newDTLS(c.dtlsConfig())
	c.dtls.held = s.holding.Load()
	if !s.remote.Sends {
		c.startPrompting()
	}
	if s.remote.Passive { // otherwise it starts with the peer's hello
		c.Flush() // our hello must not overtake the answer to the check
		c.dtls.start()
	}
}

func (c *Conn) handshakeDone(now mono.Time, keys *Keys, err error) {
	if err != nil {
		c.Close()
		return
	}
	c.session.unconnected.Stop()
	c.stopPrompting()
	c.connect(now, keys)
}

func (c *Conn) connect(now mono.Time, keys *Keys) {
	c.keys = keys
	c.connected.Store(true)
	c.tick(now, 0)
	for _, datagram := range c.early {
		c.receive(now, c.path, datagram)
	}
	c.early = nil
}

func (c *Conn) tick(now mono.Time, late time.Duration) {
	prefetch.Value(c)
	expiry := c.heard.Add(consentLimit)
	if c.closed || now >= expiry {
		c.Close()
		return
	}
	c.urgency, c.late, c.queued = Prompt, late, 0
	if c.shard().throttle.binding(now) {
		c.queued = late
	}
	if next := c.handler.Tick(now, c); !c.closed {
		c.shard().timers.push(c, max(min(next, expiry), now.Add(1-c.queued)), c.urgency)
	}
}

// PrefetchKeys starts loading what WriteRTP will touch. That is half a microsecond's worth, so call it before some other work.
func (c *Conn) PrefetchKeys() { prefetch.Until(c.keys, &c.keys.header) }

// SetUrgency sets, from within Tick, the urgency of the next one. Otherwise it is Prompt.
func (c *Conn) SetUrgency(u Urgency) { c.urgency = u }

// Queued returns, from within Tick, how long that has waited for the machine's path. A handler that sends only what it had
// when the tick fell due, and books the next from then, makes the shard a queue in which the oldest media leaves first.
func (c *Conn) Queued() time.Duration { return c.queued }

// Requeue raises Queued from within Tick, so that the handler can book the next tick that far in the past.
func (c *Conn) Requeue(waited time.Duration) { c.queued, c.urgency = max(c.queued, waited), Routine }

// Late returns, from within Tick, how late that is, whether for the path or the processor.
func (c *Conn) Late() time.Duration { return c.late }

// Traffic returns that of the owning shard so far.
func (c *Conn) Traffic() Traffic { return c.shard().throttle.Traffic }

// SkipReports has the peer's transport-cc reports dropped unopened until a moment that is at most a fraction of a second away.
// Opening one costs a dozen cache misses. All other feedback still comes, and so does a report that shares its packet.
func (c *Conn) SkipReports(until mono.Time) { c.skipUntil = until }

// skips reports whether a report may go unread. While the shard is behind, the next one or two may as well.
func (c *Conn) skips(now mono.Time) bool {
	return now < c.skipUntil || now.Sub(c.skipUntil) < skippedBehind && c.Pressure() >= pressure.Backlogged
}

// Pressure returns the level of the owning shard.
func (c *Conn) Pressure() pressure.Level { return c.shard().pressure }

// Heard returns when the peer last sent something authentic, or a report that was skipped just after that.
func (c *Conn) Heard() mono.Time { return c.heard }

// Shard returns the index of the owning shard, by which a handler can find state that it shares with its neighbours.
func (c *Conn) Shard() int { return c.shard().index }

// OnTCP reports whether media goes over TCP, which hides its loss.
func (c *Conn) OnTCP() bool { return c.path.stream != nil }

// MayRepair reports, from within RTCP, whether the machine's path has room for an answer. If not, the peer will ask again.
func (c *Conn) MayRepair(now mono.Time) bool { return c.shard().throttle.mayRepair(now) }

// Backlogged reports whether the peer is on TCP and has stopped taking what we send.
func (c *Conn) Backlogged() bool { return c.path.stream != nil && c.path.stream.backlogged() }

// Flush sends all that the shard has queued, for when the moment of sending matters.
func (c *Conn) Flush() { c.shard().flush() }

// Close ends the session. The handler's Closed is called before it returns.
func (c *Conn) Close() {
	if c.closed {
		return
	}
	c.closed = true
	c.stopPrompting()
	c.session.endpoint.sessions.remove(c.session)
	if len(c.sources) > 0 {
		c.session.endpoint.sessions.removeSources(c.session)
	}
	if c.dtls != nil {
		c.hangUp()
	} else {
		c.removeRoutes()
	}
	c.handler.Closed()
}

func (c *Conn) hangUp() {
	// A brittle sender would hang for good at a close_notify, and exits when its checks go unanswered.
	owned := c.Owned()
	if c.session.remote.Brittle || !owned {
		c.dtls.end()
	} else {
		c.Flush() // the goodbye follows the last media
		c.dtls.Close()
	}
	if owned && c.keys != nil && !c.session.remote.Sends {
		c.session.endpoint.revokeConsent(c.session)
	}
	c.dtls.AfterClose(c.removeRoutes) // removing a TCP route closes its connection
}

func (c *Conn) removeRoutes() {
	for _, r := range c.routes {
		r.remove(c.session)
	}
}
