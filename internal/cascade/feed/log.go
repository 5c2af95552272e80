package feed

import (
	"slices"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/repair"
)

const (
	// retention is how long every chunk is kept: twice what a child may fall behind before it skips.
	retention = 2 * StaleAfter
	// MaxLogBytes bounds a publication's cache. It holds a 10 s group at 25 Mbit/s.
	MaxLogBytes = 32 << 20
	// chunkOverhead is what a cached chunk costs besides its bytes.
	chunkOverhead = 128
	// A group is kept for cold children until it is both this long and this large, if they can ask for another.
	// Size counts because a still picture's group may be minutes long and yet cheap.
	longGroup  = 12 * media.Second
	largeGroup = 1 << 20
	// layerStopped is how far a layer may trail the others before its group is let go.
	layerStopped = 3 * media.Second
)

// chunkLog is a parent's cache of one publication: every chunk from oldest up to end.
type chunkLog struct {
	entries []Entry
	oldest  repair.Seq
	pushed  repair.Seq // children have been sent every chunk before it
	added   int64      // bytes ever added
	layers  [media.VideoTracks]layerState
	newest  media.Position // of any layer
	frame   repair.Seq     // the first chunk of the frame now arriving; end if there is none
}

// Entry is a chunk in a log. It has one pointer, since the garbage collector follows those of every entry.
type Entry struct {
	Encoded  []byte
	position media.Position
	first    bool // of its frame
	at       mono.Time
	offset   int64 // the log's added before this chunk
}

type layerState struct {
	key    repair.Seq // where its latest whole keyframe starts
	newest media.Position
	deaf   bool // its sender makes no keyframe on request
}

func (l *chunkLog) end() repair.Seq { return l.oldest + repair.Seq(len(l.entries)) }

// restart empties the log, whose next chunk will be first.
func (l *chunkLog) restart(first repair.Seq) {
	*l = chunkLog{oldest: first, pushed: first, frame: first}
}

// add appends the chunk that is numbered end.
func (l *chunkLog) add(now mono.Time, chunk *wire.Chunk) {
	l.entries = append(l.entries, Entry{Encoded: chunk.Encoded(), position: chunk.Position, first: chunk.First, at: now, offset: l.added})
	l.added += int64(len(chunk.Encoded()) + chunkOverhead)
	if !chunk.Last {
		return
	}
	if chunk.Track != media.Audio {
		layer := &l.layers[chunk.Track]
		layer.newest, layer.deaf, l.newest = chunk.Position, chunk.Deaf, max(l.newest, chunk.Position)
		if chunk.Key && l.frame >= l.oldest && l.at(l.frame).first {
			layer.key = l.frame
		}
	}
	l.frame = l.end()
}

// TakeUnpushed yields the chunks that were released since the last call, feed by feed.
func (s *Set) TakeUnpushed(yield func(*Feed, []Entry) bool) {
	for i, f := range s.unpushed {
		fresh := f.Between(f.log.pushed, f.next)
		if f.log.pushed = f.next; s.byID[f.ID] == f && !yield(f, fresh) {
			s.unpushed = s.unpushed[i+1:]
			return
		}
	}
	s.unpushed = slices.Delete(s.unpushed, 0, len(s.unpushed))
}

// Between returns the chunks numbered from from up to to, as far as the log has them.
func (f *Feed) Between(from, to repair.Seq) []Entry {
	l := &f.log
	from, to = max(from, l.oldest), min(to, l.end())
	if from >= to {
		return nil
	}
	return l.entries[from-l.oldest : to-l.oldest]
}

// seed returns the number from which a child gets the latest group of every running layer.
func (l *chunkLog) seed() repair.Seq {
	seed := max(l.frame, l.oldest)
	for _, layer := range l.layers {
		if layer.key < l.oldest || l.newest-layer.newest > layerStopped {
			continue
		}
		key := l.at(layer.key)
		if layer.deaf || l.newest-key.position <= longGroup || l.added-key.offset <= largeGroup {
			seed = min(seed, layer.key)
		}
	}
	return seed
}

// trim drops what no child can need any more, and what exceeds the bound.
func (l *chunkLog) trim(now mono.Time) {
	seed := l.seed()
	for len(l.entries) > 0 {
		if needed := l.oldest >= seed || now.Sub(l.entries[0].at) < retention; needed && l.size() <= MaxLogBytes {
			return
		}
		l.entries[0] = Entry{}
		l.entries = l.entries[1:]
		l.oldest++
	}
}

// size returns the bytes that the log holds.
func (l *chunkLog) size() int {
	if len(l.entries) == 0 {
		return 0
	}
	return int(l.added - l.entries[0].offset)
}

func (l *chunkLog) at(seq repair.Seq) *Entry { return &l.entries[seq-l.oldest] }
