package hls

import (
	"maps"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/structmap"
)

const (
	// maxConfirmWait is how long players wait for the other packagers to confirm a change of sender. They are then sent back to the index.
	maxConfirmWait = 1500 * time.Millisecond
	// A packager that has been silent for peerTimeout would not confirm the next change, so new players get a lineage without it.
	peerTimeout = 3 * time.Second
)

// Histories is what a packager tells the others of one stream, by the renditions' names.
type Histories = structmap.Map[History]

// lineagesOf returns a rendition's lineages. AAC follows those of Opus, since its samples differ at each packager.
func (s *Stream) lineagesOf(r Rendition) *lineages { return &s.tracks[min(r, Opus)].lineages }

// Histories returns a copy of what the other packagers need to know.
func (s *Stream) Histories() Histories {
	all := Histories{}
	for r := range AAC {
		if l := s.lineagesOf(r); l.Change.Publication != 0 {
			all[r.String()] = l.snapshot()
		}
	}
	return all
}

// Changes returns a value that differs whenever a rendition has begun a publication. The other packagers should then hear at once.
func (s *Stream) Changes() (changes [AAC]Change) {
	for r := range AAC {
		changes[r] = s.lineagesOf(r).Change
	}
	return changes
}

// Hear takes what another packager says, and reports whether there is news for a waiting request.
func (s *Stream) Hear(now mono.Time, self, peer string, theirs Histories) (news bool) {
	s.heardAt[peer] = now
	for r := range AAC {
		news = s.lineagesOf(r).hear(self, peer, theirs[r.String()]) || news
	}
	return news
}

// Release notes that another packager has been drained, so later changes of sender need no word from it.
func (s *Stream) Release(peer string) {
	for r := range AAC {
		s.lineagesOf(r).release(peer)
	}
}

// Tick ends the lineages that have not been confirmed in time. It gives new players one of this packager's own, if all
// the others depend on a packager that does not answer. It reports whether there is news for a waiting request.
func (s *Stream) Tick(now mono.Time) (news bool) {
	maps.DeleteFunc(s.heardAt, func(_ string, at mono.Time) bool { return now.Sub(at) > peerTimeout })
	for r := range AAC {
		t := &s.tracks[r]
		if t.changedAt == 0 {
			t.changedAt = now
		}
		if len(t.window) == 0 || now.Sub(t.changedAt) < maxConfirmWait {
			continue
		}
		maps.DeleteFunc(t.lineages.Lineages, func(_ string, l Lineage) bool { return l.Pending })
		if t.lineages.oldest(s.isSound) == "" {
			t.lineages.start(t.window.last().number)
			news = true
		}
	}
	return news
}

// isSound reports whether a lineage is served, and is likely to outlast the next change of sender.
func (s *Stream) isSound(l Lineage) bool {
	return !l.Pending && !slices.ContainsFunc(l.Holders, func(holder string) bool { return s.heardAt[holder] == 0 })
}

// Lineage returns the id that a new player of the rendition gets, or an empty string if there is none yet.
// All packagers prefer the oldest, so that a cache needs few copies of a playlist.
func (s *Stream) Lineage(r Rendition) string {
	if id := s.lineagesOf(r).oldest(s.isSound); id != "" {
		return id
	}
	return s.lineagesOf(r).oldest(func(l Lineage) bool { return !l.Pending })
}
