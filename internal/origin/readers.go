package origin

import (
	"sync"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec/h264"
	"spillway.example/spillway/internal/media/codec/h264/slicedata"
)

// readQuantum is how long a worker may read before it lets those that are waiting go first. So one sender's
// keyframe delays the others' pictures little, and a sender that asks for more than its share delays only itself.
const readQuantum = time.Millisecond

// readTurns shares the cores among the workers, which get turns in the order in which they ask.
type readTurns struct {
	// all holds an item for each worker that is reading. One for each core leaves Go threads to spare for the shards.
	all chan struct{}
	// newcomers must be passed first by a new sender's workers. A crowd of them then takes no more than one older worker for each core.
	newcomers chan struct{}
}

func newReadTurns(cores int) readTurns {
	return readTurns{all: make(chan struct{}, cores), newcomers: make(chan struct{}, cores)}
}

// readTurn is one that a worker holds.
type readTurn struct {
	began    mono.Time
	newcomer bool
}

// readUsage is the totals of one sender's reading.
type readUsage struct {
	queued, done int64         // bytes
	busy         time.Duration // for which its workers have held turns
}

// senderReader implements sliceReader for one sender, with a worker for each layer that has slices waiting.
type senderReader struct {
	turns    readTurns
	newUntil mono.Time     // it is a newcomer until then
	busy     *atomic.Int64 // the time.Duration for which all senders' workers have held turns

	mu     sync.Mutex
	notify func()
	used   readUsage
	layers [media.VideoTracks]readQueue
}

type readQueue struct {
	readings []queuedReading  // a worker runs for as long as there are any, and has the first
	parser   slicedata.Parser // that worker's
}

type queuedReading struct {
	*h264.Reading
	since mono.Time
	bytes int
}

// onRead sets what a worker calls after each reading. It must come before the first.
func (r *senderReader) onRead(notify func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.notify = notify
}

func (r *senderReader) read(slot media.TrackID, reading *h264.Reading, bytes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.used.queued += int64(bytes)
	q := &r.layers[slot]
	if q.readings = append(q.readings, queuedReading{reading, mono.Now(), bytes}); len(q.readings) == 1 {
		go r.work(q, reading, r.notify)
	}
}

func (r *senderReader) stop() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range r.layers {
		q := &r.layers[i]
		q.readings = q.readings[:min(len(q.readings), 1)]
	}
}

func (r *senderReader) usage() readUsage {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.used
}

func (r *senderReader) delay(now mono.Time) (longest time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range r.layers {
		if waiting := r.layers[i].readings; len(waiting) > 0 {
			longest = max(longest, now.Sub(waiting[0].since))
		}
	}
	return longest
}

func (r *senderReader) work(q *readQueue, first *h264.Reading, notify func()) {
	turn := r.takeTurn()
	q.parser.Yield = func() {
		if mono.Now().Sub(turn.began) >= readQuantum {
			r.endTurn(turn)
			turn = r.takeTurn()
		}
	}
	for reading := first; reading != nil; reading = r.next(q) {
		q.parser.Yield()
		reading.Read(&q.parser)
		notify()
	}
	r.endTurn(turn)
}

// next removes a queue's first reading, and returns the one after it, or nil.
func (r *senderReader) next(q *readQueue) *h264.Reading {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.used.done += int64(q.readings[0].bytes)
	q.readings[0].Reading = nil
	if q.readings = q.readings[1:]; len(q.readings) == 0 {
		return nil
	}
	return q.readings[0].Reading
}

func (r *senderReader) takeTurn() readTurn {
	newcomer := mono.Now() < r.newUntil
	if newcomer {
		r.turns.newcomers <- struct{}{}
	}
	r.turns.all <- struct{}{}
	return readTurn{mono.Now(), newcomer}
}

func (r *senderReader) endTurn(turn readTurn) {
	held := mono.Now().Sub(turn.began)
	r.busy.Add(int64(held))
	r.mu.Lock()
	r.used.busy += held
	r.mu.Unlock()
	<-r.turns.all
	if turn.newcomer {
		<-r.turns.newcomers
	}
}
