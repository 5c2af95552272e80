package timed

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

// Store has a node's logs: one for each stream that has, or has lately had, a sender here or a message anywhere.
// The zero Store is an origin's, and is empty.
type Store struct {
	// Keeper is set at a node that is no origin. It offers a log only while no origin is known to have it, since all that had it may have stopped.
	Keeper bool
	// Limit, unless it is zero, is the number of logs beyond which only a stream with a sender here gets one.
	Limit int

	mu      sync.Mutex
	streams map[media.StreamID]*Stream
}

// Stream is one stream's place in a Store, until its messages expire.
type Stream struct {
	log atomic.Pointer[Log]

	// These belong to the store's lock.
	senders   int
	idleSince mono.Time // when the stream was last known to have a sender at any origin
	heldUntil mono.Time // until when some origin is taken to have the log
}

// Log returns nothing for a nil Stream. It takes no lock.
func (s *Stream) Log() Log {
	if s == nil || s.log.Load() == nil {
		return nil
	}
	return *s.log.Load()
}

func (s *Stream) change(edit func(Log) Log) {
	for before := s.log.Load(); !s.log.CompareAndSwap(before, new(edit(s.Log()))); {
		before = s.log.Load()
	}
}

// Add puts a message in the log, unless that has it.
func (s *Stream) Add(entry Entry) { s.change(func(l Log) Log { return l.With(entry) }) }

// NoteDelivered says that viewers have had the messages up to a serial number.
func (s *Stream) NoteDelivered(serial uint64) {
	s.change(func(l Log) Log { return l.withDelivered(serial) })
}

// take adds another node's messages. An origin on air goes by its own frames for those that it already has:
// the other node may speak for the viewers on another side of a split.
func (s *Stream) take(now mono.Time, theirs Copy, onAir bool) {
	for _, aged := range theirs.Messages {
		serial := aged.Message.Serial
		s.Add(Entry{Message: aged.Message, At: now.Add(-aged.Age), Overtaken: onAir && serial < s.Log().Latest().Serial, Delivered: serial <= theirs.Delivered})
	}
	if !onAir {
		s.NoteDelivered(theirs.Delivered)
	}
}

func (s *Stream) idle(now mono.Time) time.Duration {
	if s.senders > 0 {
		return 0
	}
	return now.Sub(s.idleSince)
}

// summary returns a copy that describes the log, and has no messages.
func (s *Stream) summary(now mono.Time, id media.StreamID, log Log) Copy {
	return Copy{Stream: id, Idle: s.idle(now), Sending: s.senders > 0, Kept: min(len(log), KeysKept), Latest: log.Latest().Serial, Digest: log.digest(), Delivered: log.delivered()}
}

// expired reports whether a log is to be dropped. A keeper's goes first, so that it cannot give an origin's back.
func (s *Store) expired(now mono.Time, stream *Stream) bool {
	return stream.idle(now) > Life || s.Keeper && stream.idle(now) >= SharedLife
}

func (s *Store) find(now mono.Time, id media.StreamID) *Stream {
	if stream := s.streams[id]; stream != nil && !s.expired(now, stream) {
		return stream
	}
	return nil
}

func (s *Store) open(now mono.Time, id media.StreamID) *Stream {
	if s.streams == nil {
		s.streams = map[media.StreamID]*Stream{}
	}
	if s.find(now, id) == nil {
		s.streams[id] = new(Stream)
	}
	return s.streams[id]
}

// Log returns a stream's messages.
func (s *Store) Log(id media.StreamID) Log {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.find(mono.Now(), id).Log()
}

// Join keeps a stream's messages for a sender, until that leaves.
func (s *Store) Join(id media.StreamID) *Stream {
	s.mu.Lock()
	defer s.mu.Unlock()
	stream := s.open(mono.Now(), id)
	stream.senders++
	return stream
}

// Leave undoes a Join.
func (s *Store) Leave(stream *Stream) {
	s.mu.Lock()
	defer s.mu.Unlock()
	stream.senders, stream.idleSince = stream.senders-1, mono.Now()
}

// Merge takes another node's copy, and returns the serial number of the latest message that this one then has.
// It returns zero if this one may lack earlier messages. OnAir says whether the stream's sender is on air here.
func (s *Store) Merge(theirs Copy, onAir bool) (latest uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := mono.Now()
	if s.find(now, theirs.Stream) == nil && (len(theirs.Messages) == 0 || s.Limit > 0 && len(s.streams) >= s.Limit) {
		return 0
	}
	stream := s.open(now, theirs.Stream)
	before := stream.Log().Latest().Serial
	stream.idleSince = max(stream.idleSince, theirs.idleSince(now))
	stream.take(now, theirs, onAir)
	log := stream.Log()
	if theirs.differsBeforeLatest(log) {
		return 0
	}
	if latest = log.Latest().Serial; theirs.Latest >= latest {
		stream.heldUntil = now.Add(heldFor)
	} else if latest > before {
		stream.heldUntil = 0
	}
	return latest
}

// Offers drops the logs that have expired, and describes each that other nodes should have.
func (s *Store) Offers() (offers []Copy) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := mono.Now()
	maps.DeleteFunc(s.streams, func(_ media.StreamID, stream *Stream) bool { return s.expired(now, stream) })
	for id, stream := range s.streams {
		log := stream.Log()
		if len(log) == 0 || stream.idle(now) >= SharedLife || s.Keeper && now < stream.heldUntil {
			continue
		}
		offer := stream.summary(now, id, log)
		if s.Keeper {
			offer.Digest = 0
		}
		offers = append(offers, offer)
	}
	return offers
}

// Lacked returns what a node lacks that has answered an offer with a serial number.
// A keeper drops a log that is behind the origin's, since its last message would become the latest again if that origin restarted.
func (s *Store) Lacked(id media.StreamID, serial uint64) []Aged {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := mono.Now()
	log := s.find(now, id).Log()
	if s.Keeper && log.Latest().Serial < serial {
		delete(s.streams, id)
	}
	return log.After(serial).Export(now)
}

// Snapshot is one stream's messages at one moment.
type Snapshot struct {
	Of      *Stream // it changes when a stream's log has expired and begins anew
	Summary Copy
	Log     Log
}

// Snapshots returns all logs that have messages.
func (s *Store) Snapshots() (all []Snapshot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := mono.Now()
	for id, stream := range s.streams {
		if log := stream.Log(); len(log) > 0 && !s.expired(now, stream) {
			all = append(all, Snapshot{stream, Copy{Stream: id, Idle: stream.idle(now), Delivered: log.delivered()}, log})
		}
	}
	return all
}
