package packager

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

const (
	// measureWithin is how long another packager may take to measure its recordings, which it may first have to read.
	measureWithin = 6 * time.Second
	// measureAgainWithin applies to one that has failed to. The shipped cache rules ask again after 1.5 s.
	measureAgainWithin = time.Second
	// rememberRecordersFor is how long after a broadcast a packager knows who else has recorded it, unless that one deletes it sooner.
	rememberRecordersFor = 7 * 24 * time.Hour
	// maxRemembered bounds that memory.
	maxRemembered = 10_000
)

// otherRecorders is what a packager knows of the others' recordings, by the packagers' names. It is safe for concurrent use.
type otherRecorders struct {
	mu          sync.Mutex
	failing     map[string]bool          // its latest measurement did not come
	recorded    map[recordedBy]mono.Time // until when it counts
	inventories map[string][]string      // the latest, sorted
}

type recordedBy struct{ broadcast, packager string }

func newOtherRecorders() *otherRecorders {
	return &otherRecorders{failing: map[string]bool{}, recorded: map[recordedBy]mono.Time{}, inventories: map[string][]string{}}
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

// noteRecording is called while another packager records a broadcast, which it keeps for the given time. Zero is for ever.
func (o *otherRecorders) noteRecording(broadcast, name string, keptFor time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	key := recordedBy{broadcast, name}
	if o.recorded[key] == 0 && len(o.recorded) >= maxRemembered {
		soon := slices.Sorted(maps.Values(o.recorded))[maxRemembered/10]
		maps.DeleteFunc(o.recorded, func(_ recordedBy, until mono.Time) bool { return until <= soon })
	}
	o.recorded[key] = mono.Now().Add(min(cmp.Or(keptFor, rememberRecordersFor), rememberRecordersFor))
}

// noteInventory takes all the broadcasts that another packager has. Under retention, a broadcast's time runs from its first mention.
func (o *otherRecorders) noteInventory(name string, theirs inventory) {
	o.mu.Lock()
	before := o.inventories[name]
	o.inventories[name] = theirs.Broadcasts
	o.mu.Unlock()
	for _, broadcast := range before {
		if _, kept := slices.BinarySearch(theirs.Broadcasts, broadcast); !kept {
			o.forget(broadcast, name)
		}
	}
	for _, broadcast := range theirs.Broadcasts {
		if _, known := slices.BinarySearch(before, broadcast); !known || theirs.RecordFor == 0 || theirs.RecordFor > rememberRecordersFor {
			o.noteRecording(broadcast, name, theirs.RecordFor)
		}
	}
}

func (o *otherRecorders) hasInventoryOf(name string) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	_, has := o.inventories[name]
	return has
}

// forget is called when another packager has said that it has nothing of a broadcast.
func (o *otherRecorders) forget(broadcast, name string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.recorded, recordedBy{broadcast, name})
}

// of returns the packagers that may still have a recording of a broadcast.
func (o *otherRecorders) of(broadcast string) (names []string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for key, until := range o.recorded {
		if key.broadcast == broadcast && mono.Now() < until {
			names = append(names, key.packager)
		}
	}
	return names
}
