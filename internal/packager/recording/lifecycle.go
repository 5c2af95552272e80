package recording

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

// A bucket's lifecycle rule deletes a recording's oldest segments, and leaves the journals that name them.
// They then count as expired, as if retention had taken them. See journal/bugs/lifecycle-rule-leaves-journals.md.

const (
	// probeEvery is how long a replay may list what has been deleted.
	probeEvery = time.Minute
	// raggedStart is how much of what a rule has left may be passed over, so that all renditions begin together at a keyframe.
	raggedStart = 30 * media.Second
)

// probeIfDue reports whether it has begun a probe. It waits a moment for that, and a store that is slower is heard by a later reader.
func (r *Recording) probeIfDue() bool {
	if r.shelf == nil || !r.shelf.takeProbe() {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), probeEvery)
	go func() {
		defer cancel()
		_ = r.probe(ctx) // what is known holds until the next one
	}()
	select {
	case <-ctx.Done():
	case <-time.After(relistWithin):
	}
	return true
}

func (s *shelf) takeProbe() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	due := time.Since(s.probedAt) >= probeEvery
	if due {
		s.probedAt = time.Now()
	}
	return due
}

// probe tells the shelf which segments have gone from the start of each rendition, and which it has never had.
func (r *Recording) probe(ctx context.Context) error {
	known, _ := r.shelf.latest()
	before := cmp.Or(known, new(copies)).deleted
	lost, err := r.findLost(ctx)
	if err != nil {
		return err
	}
	var gone [hls.Renditions][]stored
	var untouched atomic.Bool // some rendition has all its segments
	var group errgroup.Group
	for rendition := range gone {
		group.Go(func() error {
			var all []stored
			for i := range r.takes {
				all = append(all, r.takes[i].segments[rendition]...)
			}
			all = slices.DeleteFunc(all, func(s stored) bool { return lost[s.name] }) // their absence is no sign of a rule
			count, err := r.countDeleted(ctx, all, max(slices.IndexFunc(all, func(s stored) bool { return !before[s.name] }), 0))
			if gone[rendition] = all[:count]; count == 0 && len(all) > 0 {
				untouched.Store(true)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	deleted := map[string]bool{}
	for _, segments := range gone {
		// A rule takes every rendition. Otherwise what has gone behind a start that is still there has been lost, and must not hide that start.
		if len(segments) > 0 && untouched.Load() {
			if isLeft, err := r.isLeft(ctx, segments[0]); err != nil {
				return err
			} else if isLeft {
				continue
			}
		}
		for _, s := range segments {
			deleted[s.name] = true
		}
	}
	r.shelf.mu.Lock()
	defer r.shelf.mu.Unlock()
	if now := r.shelf.copies; now != nil && (!maps.Equal(now.deleted, deleted) || !maps.Equal(now.lost, lost)) {
		r.shelf.copies = &copies{now.files, deleted, lost}
	}
	return nil
}

// findLost returns those segments of the holes for missing files that no other packager has brought.
func (r *Recording) findLost(ctx context.Context) (map[string]bool, error) {
	var doubted []string
	for i := range r.takes {
		if t := &r.takes[i]; slices.ContainsFunc(t.holes, func(h hole) bool { return h.Cause == causeVanished }) {
			for _, s := range slices.Concat(t.segments[:]...) {
				if t.explains(s) {
					doubted = append(doubted, s.name)
				}
			}
		}
	}
	var mu sync.Mutex
	lost := map[string]bool{}
	return lost, each(ctx, doubted, func(ctx context.Context, name string) error {
		has, err := r.has(ctx, name)
		mu.Lock()
		defer mu.Unlock()
		if !has {
			lost[name] = true
		}
		return err
	})
}

func (c *copies) lostSegments() map[string]bool { return cmp.Or(c, new(copies)).lost }

// countDeleted returns how many of a rendition's first segments have gone, given how many had. A listing would take a request for each thousand
// objects. This takes a few if none has gone, and its steps begin small, so that a lone missing file hides none beyond raggedStart.
func (p place) countDeleted(ctx context.Context, segments []stored, from int) (count int, err error) {
	isLeft := func(i int) (left bool) {
		if err == nil {
			left, err = p.isLeft(ctx, segments[i])
		}
		return left || err != nil
	}
	if from > 0 && isLeft(from-1) { // they have been restored
		from = 0
	}
	if from == 0 {
		from = pastLateStart(segments, isLeft)
	}
	for passed := media.Position(0); ; from++ {
		to := from
		for step := 1; to < len(segments) && !isLeft(to); step *= 2 {
			from, to = to+1, min(to+step, len(segments))
		}
		if count = from + sort.Search(to-from, func(i int) bool { return isLeft(from + i) }); count == 0 {
			return 0, err
		}
		// What a packager has uploaded late, after a crash, outlasts the segments that follow it.
		for from = count; from < len(segments) && passed < raggedStart && isLeft(from); from++ {
			passed += segments[from].framesEnd() - segments[from].start
		}
		if from >= len(segments) || passed >= raggedStart {
			return count, err
		}
	}
}

// pastLateStart returns where the search for a rule's work begins. That is zero, unless the first segments were uploaded late, and have outlasted
// those after them. Only a run of maxBreak that has gone within raggedStart counts as a sign of that, so a few lost files hide nothing.
func pastLateStart(segments []stored, isLeft func(int) bool) int {
	var lengths []media.Position // of those before each
	for i, sum := 0, media.Position(0); i < len(segments) && sum < raggedStart+2*maxBreak; i++ {
		lengths, sum = append(lengths, sum), sum+segments[i].framesEnd()-segments[i].start
	}
	for at := maxBreak; at <= raggedStart; at += maxBreak {
		first, _ := slices.BinarySearch(lengths, at)
		if first == len(lengths) || isLeft(first) {
			continue
		}
		for first > 0 && !isLeft(first-1) {
			first--
		}
		for i := first + 1; i < len(lengths) && !isLeft(i-1); i++ {
			if lengths[i]-lengths[first] >= maxBreak {
				return first
			}
		}
	}
	return 0
}

// isLeft reports whether a segment can still be played.
func (p place) isLeft(ctx context.Context, s stored) (bool, error) {
	if has, err := p.has(ctx, s.name); !has {
		return false, err
	}
	return p.has(ctx, s.init)
}

// has looks in the spool first, since a file leaves that only once the store has it.
func (p place) has(ctx context.Context, name string) (bool, error) {
	if p.folder != "" && !isAbsent(p.folder, name) {
		return true, nil
	}
	return p.shelf.store.Has(ctx, p.shelf.prefix+name)
}

// leaveOutDeleted has a recording begin after what the store has deleted. Where one rendition has lost much more than the others, it has a hole.
func (c *contents) leaveOutDeleted(p place) {
	deleted := cmp.Or(c.copies, new(copies)).deleted
	if len(deleted) == 0 {
		return
	}
	whole := newRecording(p, c)
	first, floor := whole.cleanStart(deleted)
	if c.expiry = whole.expiryFrom(first, floor); first == len(whole.takes) && first > 0 {
		last := c.takes[len(c.takes)-1] // it may yet go on
		part := expiredPart{Holes: last.last().end}
		for r, segments := range last.segments {
			part.Listed[r], part.Kept[r] = part.Holes, lastOf(segments).start+1
		}
		c.expiry.Takes[last.publication] = part
	}
	for _, t := range c.takes {
		for _, s := range t.keptOf(c.expiry.Takes[t.publication], deleted) {
			c.absent[s.name] = true
		}
	}
}

// cleanStart is firstYoung, moved on to where the recording needs no deleted segment if that is near.
func (r *Recording) cleanStart(deleted map[string]bool) (first int, floor media.Position) {
	passed := map[media.PublicationName]media.Position{}
	for {
		if first, floor = r.firstYoung(func(s stored) bool { return deleted[s.name] || s.start < passed[s.publication] }); floor == 0 {
			return first, floor
		}
		t, floors := &r.takes[first], []media.Position{floor}
		for _, s := range slices.Concat(t.segments[:]...) {
			if s.independent && s.start >= floor && s.start < floor+raggedStart {
				floors = append(floors, s.start+1)
			}
		}
		slices.Sort(floors)
		for _, candidate := range slices.Compact(floors) {
			if len(t.keptOf(r.expiredPartOf(t, candidate), deleted)) == 0 {
				return first, candidate
			}
		}
		if t.last().end >= floor+raggedStart || first == len(r.takes)-1 {
			return first, floor
		}
		for _, own := range t.segments {
			passed[t.publication] = max(passed[t.publication], lastOf(own).start+1)
		}
	}
}

// keptOf returns those of some segments that the take has beyond its expired part.
func (t *take) keptOf(part expiredPart, names map[string]bool) (kept []stored) {
	for r, segments := range t.segments {
		for _, s := range segments {
			if names[s.name] && s.start >= part.Kept[r] {
				kept = append(kept, s)
			}
		}
	}
	return kept
}
