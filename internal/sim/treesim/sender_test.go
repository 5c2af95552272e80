package treesim

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/election"
	"spillway.example/spillway/internal/cascade/tree"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/origin/keyframe"
	"spillway.example/spillway/internal/origin/permit"
)

const (
	senderPatience = 600 * time.Millisecond // with an origin that does not answer
	reportPatience = 400 * time.Millisecond // with one that sends no RTCP; the session goes on until there is another
	reconnectTime  = 200 * time.Millisecond
	sessionTimeout = 5 * time.Second // after which an origin gives up a sender that vanished
	truthSize      = 16
)

// encoding is what a sender sends.
type encoding struct {
	interval    time.Duration // between frames
	keyInterval time.Duration
	layers      int
	chunks      int // in a delta of the lowest layer; each layer has that many more, and a keyframe three times as many
	chunkSize   int
	deaf        bool          // it ignores requests
	slow        time.Duration // or takes this long to answer one
	stagger     time.Duration // between the periodic keyframes of one layer and the next
}

var thin = encoding{interval: 100 * time.Millisecond, keyInterval: 2 * time.Second, layers: 2, chunks: 1, chunkSize: truthSize}

// truth is written in each payload, for the checks alone.
type truth struct {
	capturedAt    mono.Time
	number        uint32 // of the frame on its track, over all publications
	index, chunks uint16
}

func (t truth) payload(size int) []byte {
	p := make([]byte, size)
	binary.BigEndian.PutUint64(p, uint64(t.capturedAt))
	binary.BigEndian.PutUint32(p[8:], t.number)
	binary.BigEndian.PutUint16(p[12:], t.index)
	binary.BigEndian.PutUint16(p[14:], t.chunks)
	return p
}

func truthOf(p []byte) truth {
	be := binary.BigEndian
	return truth{mono.Time(be.Uint64(p)), be.Uint32(p[8:]), be.Uint16(p[12:]), be.Uint16(p[14:])}
}

// sender is an encoder that publishes again whenever it loses its session.
type sender struct {
	encoding
	world   *world
	stream  media.StreamID
	session *session
	prefer  *host // its first choice of origin
	silent  bool
	dialAt  mono.Time

	rank       signal.Rank
	unstated   bool          // it states no trail. Otherwise one that connects with no lag to speak of states trail=0
	lag        time.Duration // of its frames, which its origin cannot measure
	behind     time.Duration // its source reaches its encoder, which must be its own, so much later
	delay      time.Duration // likewise, which it can
	videoLag   time.Duration // its video leaves so much later than the audio of the same moment
	backlog    time.Duration // of the pictures with which its first session opens
	feigns     bool          // though deaf, it offers to take requests
	unchecked  bool          // it answers no connectivity checks
	slowBy     int           // its timestamps run so many percent slower than real time
	loses      int           // how many more requests its path loses
	every      uint32        // it sends one picture in so many, if this is set
	blind      bool          // its picture has stopped, and its sound goes on
	torn       bool          // its packets come, and make no whole frame
	motionless bool          // of its pictures it sends only keyframes
	mute       bool          // it sends no sound beside its picture
	paused     bool          // its encoder makes no picture, and keeps its chain
	sounds     bool          // its sound goes on meanwhile
	stock      bool          // it never publishes again
	standbys   []*sender     // they number their frames as it does
	*encoder

	trip  time.Duration // of requests and checks, each way
	holds bool          // its path holds them, until release
	held  []func()

	queue     []instant
	number    uint32
	published int
	first     signal.Past // what it has of its first session
	beganAt   mono.Time   // set for one that states its age
	refusal   error       // the latest
}

// encoder may feed several connections.
type encoder struct {
	keyAt    [media.MaxLayers]mono.Time // when each layer's next keyframe is due; zero is at once
	askedAt  mono.Time
	requests int

	still  bool // every second keyframe of a layer looks the same, as x264's of a still picture do
	loop   int  // the keyframes of a layer look the same again after so many, as those of a looped clip do
	copies bool // it passes a clip on, whose keyframes are on the same pictures for every encoder
	hushed bool // every frame of sound looks the same
}

// session is an origin's side of a sender.
type session struct {
	origin      *host
	node        tree.Node
	publication *election.Sender
	gate        keyframe.Gate
	asker       *permit.Asker
	down        wayDown
	state       signal.SenderState
	waits       bool // for its handshake
	chained     keyframe.Layers
	answeredAt  mono.Time
	reportedAt  mono.Time // when it was last sent RTCP
}

func (w *world) addSender(e encoding) *sender {
	s := &sender{encoding: e, encoder: new(encoder), world: w, stream: media.StreamID{Broadcast: "cup", Stream: fmt.Sprint("stream-", len(w.senders))}}
	w.senders = append(w.senders, s)
	w.every(50*time.Millisecond, s.attend)
	w.every(e.interval, s.capture)
	return s
}

// addStandby connects the sender's encoder, or another like it, to one more origin.
func (s *sender) addStandby(origin *host, priority int, sameEncoder bool) *sender {
	standby := &sender{
		encoding: s.encoding, encoder: new(encoder), world: s.world, stream: s.stream, prefer: origin,
		rank: signal.Rank{Priority: priority, StandsBy: true},
	}
	if sameEncoder {
		standby.encoder = s.encoder
	}
	s.standbys = append(s.standbys, standby)
	s.world.every(10*time.Millisecond, standby.attend)
	return standby
}

func (c *session) poll(s *sender) (orders election.Orders) {
	takes := !s.deaf || s.feigns
	c.origin.do(func() {
		sending := election.SendingOf(s.world.now, &c.gate, takes)
		sending.Late = s.delay > election.LongestLag
		orders = c.publication.Poll(s.world.now, c.origin.wallClock(), sending)
	})
	c.state, c.asker.Silent = orders.State, c.gate.Silent(s.world.now)
	return orders
}

// pollAbandoned is what an origin does for a session whose sender has gone without a word.
func (c *session) pollAbandoned(s *sender) (end error) {
	orders := c.poll(s)
	if c.gate.VideoAt() != 0 {
		c.asker.Step(s.world.now, &c.down, false, orders.Shared)
	}
	return orders.End
}

func (c *session) reachable() bool { return c.origin.running() && c.origin.node == c.node }

// attend does what sender and origin do between frames.
func (s *sender) attend() {
	now, c := s.world.now, s.session
	switch {
	case c == nil:
		s.publish()
	case !c.reachable():
		c.chained = 0
		if now.Sub(c.answeredAt) > senderPatience && !s.stock {
			s.leave(false)
		}
	case c.waits:
		if !s.approach(c) {
			clear(s.keyAt[:])
		}
	default:
		orders := c.poll(s)
		if orders.End != nil {
			s.refusal = orders.End
			s.leave(true)
			return
		}
		if !orders.Silent {
			c.reportedAt = now
		} else if now.Sub(c.reportedAt) > reportPatience && !s.stock {
			if s.publish(); s.session != c {
				s.end(c, true)
				return
			}
		}
		if now.Sub(c.answeredAt) > 100*time.Millisecond {
			c.gate.Hush(now)
		}
		c.answeredAt = now
		s.askForKeyframes(c, orders)
	}
}

func (s *sender) askForKeyframes(c *session, orders election.Orders) {
	now := s.world.now
	c.gate.OffAir = orders.State != signal.OnAir
	due := c.gate.Due(now, keyframe.Layers(orders.Wanted)|^c.chained)
	if c.gate.VideoAt() != 0 && c.asker.Step(now, &c.down, due != 0 && orders.MayAsk && !orders.Silent, orders.Shared) {
		c.down.send(s.ask)
		c.gate.Sent(now, due, c.asker.Sent(now, &c.down))
	}
}

func (s *sender) ask() {
	if s.loses > 0 {
		s.loses--
		return
	}
	w := s.world
	w.log(s.stream.Stream).Info("asked for a keyframe", "origin", s.session.origin.Name)
	w.requireSafety(w.now.Sub(s.askedAt) >= 2*time.Second, "%s got two keyframe requests within %v", s.stream, w.now.Sub(s.askedAt))
	s.askedAt = w.now
	if s.requests++; !s.deaf && s.slow == 0 {
		clear(s.keyAt[:])
	} else if !s.deaf {
		w.after(s.slow, func() { clear(s.keyAt[:]) })
	}
}

func (s *sender) publish() {
	w := s.world
	origin := s.prefer
	if origin == nil || !origin.running() || !origin.node.Ready(w.now) {
		origin = pick(w, w.origins)
	}
	if w.now < s.dialAt || s.stock && origin != s.prefer || !origin.running() {
		return
	}
	past := s.past()
	if p, err := origin.asOrigin().Publish(w.now, origin.wallClock(), s.stream, s.offeredRank(), past); err == nil {
		if number := p.Name(fmt.Sprint(w.posted)); s.first.Session == "" && !s.stock {
			s.first = signal.Past{Session: fmt.Sprint(w.posted), Number: number}
		}
		w.log(s.stream.Stream).Info("publishing", "origin", origin.Name)
		s.session = &session{origin: origin, node: origin.node, publication: p, answeredAt: w.now, reportedAt: w.now}
		s.session.asker, s.session.down = origin.permits.NewAsker(s.stream, past, s.rank), wayDown{sender: s, session: s.session}
		s.session.asker.Name(fmt.Sprint(w.posted))
		if !s.approach(s.session) {
			clear(s.keyAt[:])
		}
		s.published++
	} else {
		s.refusal = err
	}
}

func (s *sender) offeredRank() signal.Rank {
	rank := s.rank
	rank.Trail.Stated = rank.Trail.Stated || !s.unstated && s.lag < 250*time.Millisecond
	return rank
}

// approach reports whether the session's handshake must wait.
func (s *sender) approach(c *session) bool {
	c.origin.do(func() { c.waits = c.publication.Approach(s.world.now) })
	c.answeredAt, c.reportedAt = s.world.now, s.world.now
	return c.waits
}

func (s *sender) past() signal.Past {
	if s.stock {
		return signal.Past{}
	} else if s.first.Number == 0 && s.beganAt != 0 {
		s.first.Age = s.world.now.Sub(s.beganAt)
	}
	return s.first
}

// leave drops the session, which the origin ends at once if it is told.
func (s *sender) leave(told bool) {
	w, c := s.world, s.session
	if c == nil {
		return
	}
	s.session, s.dialAt = nil, w.now.Add(reconnectTime)
	s.end(c, told)
}

// end has a session's origin find that the sender has gone.
func (s *sender) end(c *session, told bool) {
	w := s.world
	timeout := w.now.Add(sessionTimeout)
	var linger func()
	linger = func() {
		if c.reachable() && (told || w.now > timeout || c.pollAbandoned(s) != nil) {
			c.origin.do(func() { c.publication.End(w.now) })
			c.asker.End(w.now, told)
		} else if c.origin.node == c.node {
			w.after(100*time.Millisecond, linger)
		}
	}
	linger()
}

// capture encodes one instant on every track.
func (s *sender) capture() {
	w := s.world
	if len(s.standbys) == 0 && (s.silent || s.session == nil) {
		return
	}
	if len(s.standbys) > 0 && s.standbys[0].paused {
		for _, connection := range s.standbys {
			connection.hum()
		}
		return
	}
	s.number++
	number, captured, keys := s.number, w.now, map[*encoder]keyframe.Layers{}
	for _, connection := range append([]*sender{s}, s.standbys...) {
		if connection.behind > 0 {
			w.after(connection.behind, func() { connection.encode(captured, number, keys) })
		} else {
			connection.encode(captured, number, keys)
		}
	}
}

// encode sends a picture on one connection. Keys holds the keyframes that each encoder has made of it so far.
func (s *sender) encode(captured mono.Time, number uint32, keys map[*encoder]keyframe.Layers) {
	if s.every > 0 && number%s.every != 0 {
		return
	}
	if s.every > 0 {
		clear(s.keyAt[:]) // so that no delta seems to lack its chain
	}
	if _, coded := keys[s.encoder]; !coded {
		keys[s.encoder] = s.keyframesDue(s.world.now, captured)
	}
	c, instant := s.session, instant{captured, number, keys[s.encoder], s.still}
	switch {
	case s.backlog > 0:
		s.catchUp(instant)
	case c == nil || c.waits:
	case s.silent:
		s.world.after(s.lag+s.delay, func() { c.chained = 0 })
	case s.videoLag > 0:
		s.world.after(s.lag+s.delay, func() { s.deliverAudio(c, instant) })
		s.world.after(s.lag+s.delay+s.videoLag, func() { s.deliver(c, instant) })
	case s.lag+s.delay == 0:
		s.deliver(c, instant)
	default:
		s.world.after(s.lag+s.delay, func() { s.deliver(c, instant) })
	}
}

// hum is what an origin's gate gets of a paused encoder.
func (s *sender) hum() {
	if c := s.session; s.sounds && c != nil && c.reachable() {
		c.gate.Media(s.world.now, media.Audio)
	}
}

// catchUp keeps the backlog until the session has begun, and then sends four pictures for three new ones.
func (s *sender) catchUp(at instant) {
	s.queue = append(s.queue, at)
	if c := s.session; len(s.queue) <= int(s.backlog/s.interval) && (c == nil || c.chained == 0) {
		return
	} else if c == nil || c.waits {
		s.queue = s.queue[1:]
		return
	}
	if s.session.chained == 0 {
		for i := range s.queue {
			s.queue[i].keys = 0
		}
		s.queue[0].keys = keyframe.All
		for layer := range s.keyAt {
			s.keyAt[layer] = s.queue[0].captured.Add(s.keyInterval)
		}
	}
	due := min(1+int(at.number%3/2), len(s.queue))
	for _, at := range s.queue[:due] {
		s.deliver(s.session, at)
	}
	s.queue = s.queue[due:]
}

// instant is one picture on every layer.
type instant struct {
	captured mono.Time
	number   uint32
	keys     keyframe.Layers
	still    bool
}

func (s *sender) deliver(c *session, at instant) {
	now := s.world.now
	if !c.reachable() {
		c.chained = 0
		return
	}
	if s.blind {
		c.chained = 0
		s.deliverAudio(c, at)
		return
	}
	if c.chained |= at.keys; s.torn {
		c.chained, at.keys = 0, 0
	}
	c.origin.do(func() {
		for layer := range media.TrackID(s.layers) {
			if s.torn {
				c.gate.Lost(layer)
			} else if s.motionless && at.keys == 0 {
				c.gate.Media(now, media.Audio)
				continue
			}
			if c.gate.Media(now, layer); at.keys.Has(layer) {
				c.gate.Keyframe(now, layer)
			}
			if c.chained.Has(layer) {
				c.publication.Deliver(now, c.origin.wallClock(), s.frame(layer, at, at.keys.Has(layer)), now.Add(-s.delay))
			}
		}
		if c.chained != 0 && !s.mute && s.videoLag == 0 || s.layers == 0 {
			c.publication.Deliver(now, c.origin.wallClock(), s.frame(media.Audio, at, true), now.Add(-s.delay))
		}
	})
}

func (s *sender) deliverAudio(c *session, at instant) {
	if now := s.world.now; c.reachable() {
		c.origin.do(func() {
			c.publication.Deliver(now, c.origin.wallClock(), s.frame(media.Audio, at, true), now.Add(-s.delay))
		})
	}
}

func (s *sender) keyframesDue(now, captured mono.Time) (keys keyframe.Layers) {
	if s.copies {
		if captured.Sub(0)%s.keyInterval < s.interval {
			return keyframe.All
		}
		return 0
	}
	for layer := range media.TrackID(s.layers) {
		if due := s.keyAt[layer]; now >= due {
			keys |= keyframe.Only(layer)
			if s.keyAt[layer] = now.Add(s.keyInterval); due == 0 {
				s.keyAt[layer] = s.keyAt[layer].Add(-time.Duration(layer) * s.stagger)
			}
		}
	}
	return keys
}

func (s *sender) frame(track media.TrackID, at instant, key bool) *media.Frame {
	frame := &media.Frame{Track: track, Codec: media.H264, Position: media.Ticks(at.captured.Sub(0)) * media.Position(100-s.slowBy) / 100, Key: key}
	chunks, size := s.chunks*int(track+1), s.chunkSize
	if track == media.Audio {
		frame.Codec, frame.Alone, chunks, size = media.Opus, s.layers == 0, 1, truthSize
	} else if key {
		frame.Width, frame.Height, chunks = 320<<track, 180<<track, 3*chunks
		frame.Layers = uint8(s.layers)
	}
	for i := range chunks {
		frame.Payloads = append(frame.Payloads, truth{at.captured, at.number, uint16(i), uint16(chunks)}.payload(size))
	}
	if (at.still || s.loop > 0) && key && track != media.Audio || s.hushed && track == media.Audio {
		// The truth in them must differ. But bytes that are followed by their own CRC all have one CRC, which is what origins compare.
		last, sum := &frame.Payloads[chunks-1], crc32.ChecksumIEEE(bytes.Join(frame.Payloads, nil))
		if *last = binary.LittleEndian.AppendUint32(*last, sum); track != media.Audio {
			*last = append(*last, byte(track), byte(int(at.captured.Sub(0)/s.keyInterval)%cmp.Or(s.loop, 2)))
		}
	}
	return frame
}
