package packager

import (
	"maps"
	"sync"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

const (
	// measureWithin is how long another packager may take to measure its recordings, which it may first have to read.
	measureWithin = 6 * time.Second
	// measureAgainWithin applies to one that has failed to. The shipped cache rules ask again after 1.5 s.
	measureAgainWithin = time.Second
	// rememberRecordersFor is how long after a broadcast a packager knows who else has recorded it.
	rememberRecordersFor = 7 * 24 * time.Hour
	// maxRemembered bounds that memory.
	maxRemembered = 10_000
)

// otherRecorders is what a packager knows of the others' recordings, by the packagers' names. It is safe for concurrent use.
type otherRecorders struct {
	mu       sync.Mutex
	failing  map[string]bool // its latest measurement did not come
	recorded map[recordedBy]mono.Time
}

type recordedBy struct{ broadcast, packager string }

func newOtherRecorders() *otherRecorders {
	return &otherRecorders{failing: map[string]bool{}, recorded: map[recordedBy]mono.Time{}}
}

func (o *otherRecorders) patienceWith(name string) time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.failing[name] {
		return measureAgainWithin
	}
	return measureWithin
}

func (o *otherRecorders) noteAnswer(name string, err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if delete(o.failing, name); err != nil {
		o.failing[name] = true
	}
}

// noteRecording is called while another packager records a broadcast.
func (o *otherRecorders) noteRecording(broadcast, name string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	key := recordedBy{broadcast, name}
	for life := rememberRecordersFor; o.recorded[key] == 0 && len(o.recorded) >= maxRemembered; life /= 2 {
		maps.DeleteFunc(o.recorded, func(_ recordedBy, at mono.Time) bool { return mono.Now().Sub(at) >= life })
	}
	o.recorded[key] = mono.Now()
}

// of returns the packagers that have recorded a broadcast.
func (o *otherRecorders) of(broadcast string) (names []string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for key, at := range o.recorded {
		if key.broadcast == broadcast && mono.Now().Sub(at) < rememberRecordersFor {
			names = append(names, key.packager)
		}
	}
	return names
}
