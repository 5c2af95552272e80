package transport

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/stun/v4"

	"spillway.example/spillway/internal/base/host"
	"spillway.example/spillway/internal/base/mailbox"
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/prefetch"
	"spillway.example/spillway/internal/base/pressure"
	"spillway.example/spillway/internal/rtc/udp"
)

const (
	// A shard with more sessions than this naps between passes instead of waking
	// for each packet: a wake-up costs as much as ten packets do.
	crowd = 32
	nap   = 3 * time.Millisecond
	// With more than largeCrowd, it naps for longer unless its path has a limit. That saves about 1%, and adds 1.5 ms of delay.
	largeCrowd = 800
	longNap    = 2 * nap

	longestRun  = 4 * time.Millisecond // between two sleeps
	longestRest = time.Second

	// A shard that reads standstill later than it meant to has been paused. It reads what came meanwhile within staleFor.
	standstill, staleFor = 500 * time.Millisecond, 100 * time.Millisecond

	// A pass reads and ticks only so much, so that neither starves the other.
	batchesPerPass = 4
	ticksPerPass   = 32
	longestTicks   = 10 * time.Millisecond

	// maxMail bounds the packets waiting to be handed from one goroutine to another.
	maxMail = 8192
)

// shard is one goroutine, its socket and the sessions that it owns.
type shard struct {
	endpoint  *Endpoint
	index     int
	socket    *udp.Socket
	routes    map[path]*Session
	displaced map[path]*Session // from routes, by another's check
	timers    timerHeap
	meter     meter
	throttle  throttle
	place     *pathPlace // apart, so that other shards do not read a cache line that is often written
	tcp       streamBatch
	spool     spool
	stopped   bool
	pressure  pressure.Level // as of its last pass
	wokeAt    mono.Time

	readAt       mono.Time // when it reads again at the earliest
	readBy       mono.Time // when it means to read again at the latest
	staleUntil   mono.Time // zero unless it is reading what came during a pause
	promptedTill mono.Time // see mayPrompt
	heartbeatsAt mono.Time // see offerHeartbeats

	arrivals                 []arrival // scratch, like the four below
	header                   rtp.Header
	request, response, check stun.Message

	mail mailbox.Box[func(now mono.Time)]
}

func newShard(e *Endpoint, socket *udp.Socket) *shard {
	return &shard{
		endpoint: e, index: len(e.shards), socket: socket, routes: map[path]*Session{}, displaced: map[path]*Session{},
		place:    new(pathPlace),
		throttle: throttle{bytes: &e.bytes, packets: &e.packets, trueSizes: e.trueSizes, poolsSizes: e.poolsSizes},
	}
}

func (s *shard) run() {
	runtime.LockOSThread() // so that the thread's clock tells the cost of media from that of joins
	defer runtime.UnlockOSThread()
	s.meter.ThreadID = host.ThreadID()
	for !s.stopped {
		start := mono.Now()
		s.meter.began.Store(int64(start))
		s.openMail(start)
		s.notePause(start)
		unread := start >= s.readAt && s.read()
		if chore := s.endpoint.chore.Load(); chore != nil && s.crowded() {
			(*chore)()
		}
		s.throttle.ticking = true
		s.tick(start)
		s.throttle.ticking = false
		s.offerHeartbeats(start)
		s.flush()
		s.renewSlice()
		now := mono.Now()
		s.throttle.settle(now)
		s.throttle.behind = s.timers.next() < now
		s.pressure = pressure.Of(now.Sub(min(s.timers.next(), now)))
		s.meter.worked(s, start, now)
		due := max(s.timers.next(), s.throttle.freeAt, s.throttle.turnAt)
		s.meter.due.Store(int64(due))
		s.notePause(now)
		s.readBy = now.Add(min(max(due.Sub(now), 0), longestRest))
		if idle := due.Sub(now); !unread && idle > 0 && !s.stopped {
			s.rest(idle)
			s.wokeAt = mono.Now()
		}
	}
}

// notePause notices if the shard has been paused since it last looked.
func (s *shard) notePause(now mono.Time) {
	if s.readBy != 0 && now.Sub(s.readBy) > standstill {
		s.readBy, s.staleUntil = now, now.Add(staleFor)
	}
}

// renewSlice keeps a busy shard from being preempted. Go would do that after 10 ms, and put it behind every goroutine
// that is ready, which in a rush are the hundreds that read offers. One that wakes from a timer is run next instead.
func (s *shard) renewSlice() {
	if mono.Now().Sub(s.wokeAt) >= longestRun {
		time.Sleep(time.Nanosecond)
		s.wokeAt = mono.Now()
	}
}

func (s *shard) crowded() bool { return s.timers.len() > crowd }

func (s *shard) napsLong() bool { return s.timers.len() > largeCrowd && !s.throttle.limited() }

func (s *shard) rest(idle time.Duration) {
	switch {
	case s.napsLong():
		s.socket.Nap(longNap)
	case s.crowded():
		s.socket.Nap(nap)
	default:
		s.socket.Wait(min(idle, longestRest))
	}
}

// read takes in waiting datagrams, and reports whether there may be more.
func (s *shard) read() bool {
	for range batchesPerPass {
		now := mono.Now()
		if len(s.spool) > 0 {
			s.spool.drain(udp.ReadBatch, func(from udp.Path, datagram []byte) { s.receive(now, path{Path: from}, datagram) })
		} else if s.readBatch(now) < udp.ReadBatch {
			if s.staleUntil = 0; s.napsLong() { // or a shard with no rest would read the most often, and in the smallest batches
				s.readAt = now.Add(longNap)
			}
			return false
		}
	}
	if s.endpoint.spools {
		s.spool.fill(s.socket.Read)
	}
	return true
}

func (s *shard) receive(now mono.Time, from path, datagram []byte) {
	s.throttle.countReceived()
	switch kind := Classify(datagram); {
	case kind == KindRTP:
		s.throttle.Media++
	case kind == KindSTUN && !isResponse(datagram):
		s.answerCheck(now, from, datagram)
		return
	case kind == KindSTUN && s.recalled(now, from, datagram):
		return
	}
	session := s.routes[from]
	if session == nil {
		s.receiveUnchecked(from, datagram)
		return
	}
	if earlier := s.displaced[from]; earlier != nil && Classify(datagram) != KindDTLS {
		earlier.owner.Load().hand(earlier.conn.receive, from, datagram)
	}
	if owner := session.owner.Load(); owner == s {
		session.conn.receive(now, from, datagram)
	} else {
		owner.hand(session.conn.receive, from, datagram)
	}
}

// receiveUnchecked offers RTP from an unknown path to the senders that have used its SSRC.
func (s *shard) receiveUnchecked(from path, datagram []byte) {
	if from.stream != nil || Classify(datagram) != KindRTP || len(datagram) < rtpSSRCOffset+4 {
		return
	}
	ssrc := binary.BigEndian.Uint32(datagram[rtpSSRCOffset:])
	for _, used := range s.endpoint.sessions.allSources() {
		if used.ssrc == ssrc {
			used.sender.owner.Load().hand(used.sender.conn.receiveUnchecked, from, datagram)
		}
	}
}

// tick serves the sessions that are due. It may take twice as long as the pass has
// so far: a viewer who hears nothing sends checks, and a shard that only answered those would never be heard again.
func (s *shard) tick(passBegan mono.Time) {
	now := mono.Now()
	fairEnd := now.Add(min(2*now.Sub(passBegan), longestTicks))
	end := now.Add(max(2*now.Sub(passBegan), longestTicks)) // thick ticks must not hold up requests for repairs, nor the meter
	latestTurn := s.latestTurn(now)
	for ticks := 0; ticks < ticksPerPass && now < end || now < fairEnd; ticks++ {
		due := s.timers.next()
		if due > now || !s.takesPath(now, due, latestTurn) {
			break
		}
		s.meter.ticked(now.Sub(due))
		next := s.timers.pop(now)
		prefetch.Value(s.timers.likelyNext())
		next.conn.tick(now, now.Sub(next.due))
		now = mono.Now()
	}
}

func (s *shard) queue(to path, size int) []byte {
	s.throttle.countSent(1, size)
	if to.stream == nil {
		return s.socket.Queue(to.Path, size)
	}
	return s.tcp.queue(to.stream, size)
}

func (s *shard) flush() {
	s.socket.Flush()
	s.tcp.flush()
}

// post has the shard run a task. It may be called from any goroutine.
func (s *shard) post(task func(now mono.Time)) {
	if s.mail.Put(task) {
		s.socket.Wake()
	}
}

// hand posts a copy of a datagram, or drops it if the shard is swamped.
func (s *shard) hand(receive func(mono.Time, path, []byte), from path, datagram []byte) {
	if s.mail.Len() < maxMail {
		datagram := bytes.Clone(datagram)
		s.post(func(now mono.Time) { receive(now, from, datagram) })
	}
}

func (s *shard) openMail(now mono.Time) {
	for _, task := range s.mail.Take() {
		task(now)
	}
}

func (s *shard) stop() { s.post(func(mono.Time) { s.stopped = true }) }
