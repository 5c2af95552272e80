package recording

import (
	"slices"

	"spillway.example/spillway/internal/packager/hls"
)

// maxResumeTries bounds the entries that a sweep takes off a replay only because they would look different as its first.
const maxResumeTries = 4

// keepNumbers has what is left of the recording go on with the numbers of its replay.
func (r *Recording) keepNumbers(kept *Recording) {
	files := kept.files()
	for len(kept.takes) > 1 && r.beginsWithRemnant(kept, files) {
		kept.takes = kept.takes[1:]
		kept.takes[0].trimmed = true
	}
	for rendition := range hls.Renditions {
		p := &kept.playlists[rendition]
		if p.isUnused() {
			continue
		}
		if !kept.Empty() {
			if !r.resume(kept, rendition, files) {
				r.resumeGaps(kept, rendition)
			}
			first := &kept.takes[0]
			p.expired.take, p.expired.from, p.expired.gaps = first.number, first.listedFrom[rendition], first.onlyGaps[rendition]
		}
		p.expired.entries, p.expired.takes = r.NumberingOf(kept, rendition)
	}
}

// beginsWithRemnant reports whether kept's first take must leave the replay before all its segments are old.
// That is so if the next take has lost some, or if a few seconds are left in which a rendition has nothing more to list.
func (r *Recording) beginsWithRemnant(kept *Recording, files map[string]bool) bool {
	before, first := r.takes[len(r.takes)-len(kept.takes):], &kept.takes[0]
	for rendition := range hls.Renditions {
		isStuck := first.end-first.listedStart() <= maxHole && !kept.playlists[rendition].isUnused() && !r.resume(kept, rendition, files)
		if isStuck || len(kept.takes[1].segments[rendition]) < len(before[1].segments[rendition]) {
			return true
		}
	}
	return first.number != before[0].number
}

// resume finds from where a rendition of kept's first take lists just what it did before, and reports whether there is such a place.
func (r *Recording) resume(kept *Recording, rendition hls.Rendition, files map[string]bool) bool {
	t := &kept.takes[0]
	t.onlyGaps[rendition] = false
	listed, start := r.listing(len(r.takes)-len(kept.takes), rendition, true), t.listedStart()
	for i, s := range slices.Backward(listed) {
		isFiller := s.made == silenceKind || s.made == stillKind
		if s.made != silenceKind && !files[s.name] || (isFiller || !rendition.IsVideo()) && s.start < start {
			listed = listed[i+1:]
			break
		}
	}
	for i, s := range listed[:min(len(listed), maxResumeTries)] {
		if t.listedFrom[rendition] = s.start; slices.Equal(kept.listing(0, rendition, true), listed[i:]) {
			return true
		}
	}
	t.listedFrom[rendition] = 0
	return false
}

// resumeGaps has a layer whose pictures in kept's first take have all gone keep the gaps that followed them, as far as the take still has sound there.
func (r *Recording) resumeGaps(kept *Recording, layer hls.Rendition) {
	before, t := len(r.takes)-len(kept.takes), &kept.takes[0]
	if r.takes[before].needsStills(layer) {
		return
	}
	for _, entry := range slices.Backward(r.takes[before].entries(layer, r.listing(before, layer, true), false)) {
		start := entry.Start + r.takes[before].ahead
		if entry.Name != "" || t.onlyGaps[layer] && start+entry.Length <= t.listedStart() {
			return
		}
		t.listedFrom[layer], t.onlyGaps[layer] = start, true
	}
}

// NumberingOf returns the media and discontinuity sequence numbers at which a later part of the recording begins. No deletion changes them.
func (r *Recording) NumberingOf(rest *Recording, rendition hls.Rendition) (entries, takes int64) {
	skipped := 0
	if rest != r {
		skipped = len(r.Playlist(rendition, true).Entries) - len(rest.Playlist(rendition, true).Entries)
	}
	return r.playlists[rendition].expired.entries + int64(skipped), r.expiredTakes() + int64(len(r.takes)-len(rest.takes))
}

// expiredTakes is the same for all renditions, also for one that began after they had gone.
func (r *Recording) expiredTakes() (takes int64) {
	for _, playlist := range r.playlists {
		takes = max(takes, playlist.expired.takes)
	}
	return takes
}
