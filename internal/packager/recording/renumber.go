package recording

import (
	"cmp"
	"slices"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

// A backup that is copied into a live folder has counted its takes apart from the recording there, and its playlists come one by one.

// isStranger reports whether a playlist's last segment is new to a folder that has been in use.
func (f *folder) isStranger(r hls.Rendition, last stored) bool {
	inUse := slices.ContainsFunc(f.recent[:], func(recent []stored) bool { return len(recent) > 0 })
	return inUse && last.name != "" && !slices.ContainsFunc(f.recent[r], func(s stored) bool { return s.name == last.name })
}

// renumber has all playlists name their newest segments and count their takes alike, and reads them again.
func (f *folder) renumber() error {
	f.reached = nil
	whole, err := f.reader.read()
	if err != nil {
		return err
	}
	f.reader.hold(whole)
	playlists := renumbered(whole.playlists)
	for _, grows := range []bool{false, true} { // after a crash, segments that are still unlisted show that the work is unfinished
		for r, p := range playlists {
			if err == nil && grows == (p.unlisted > 0) && (grows || p.renumbered || !slices.Equal(p.segments, whole.playlists[r].segments)) {
				err = f.replacePlaylist(hls.Rendition(r), p.text(p.ended))
			}
		}
	}
	if f.reader.hold(nil); err != nil {
		return err
	}
	f.mixed = false
	return f.refresh()
}

// renumbered returns copies of the playlists, with a take for each publication and each long break.
func renumbered(playlists [hls.Renditions]storedPlaylist) [hls.Renditions]storedPlaylist {
	var rest [hls.Renditions][]stored
	for r := range playlists {
		playlists[r].segments = slices.Clone(playlists[r].segments)
		rest[r] = playlists[r].segments
	}
	number := 0
	for publication, found := earliestOf(rest); found; publication, found = earliestOf(rest) {
		var segments []*stored
		for r := range rest {
			for ; len(rest[r]) > 0 && rest[r][0].publication == publication; rest[r] = rest[r][1:] {
				segments = append(segments, &rest[r][0])
			}
		}
		slices.SortStableFunc(segments, func(a, b *stored) int { return cmp.Compare(a.start, b.start) })
		var reached media.Position
		for i, s := range segments {
			if number == 0 {
				number = s.take // retention has noted it
			} else if i == 0 || s.independent && s.start-reached > maxHole {
				number++
			}
			s.take, reached = number, max(reached, s.framesEnd())
		}
	}
	return playlists
}

// earliestOf returns the publication that comes first in some playlists. Their order counts for more than positions, since a timeline can begin anew.
func earliestOf(playlists [hls.Renditions][]stored) (_ media.PublicationName, found bool) {
	var firsts []stored
	preceded := map[media.PublicationName]int{}
	for _, segments := range playlists {
		for i, s := range segments {
			if i == 0 {
				firsts = append(firsts, s)
			} else if s.publication != segments[0].publication {
				preceded[s.publication] = 1
			}
		}
	}
	if len(firsts) == 0 {
		return 0, false
	}
	return slices.MinFunc(firsts, func(a, b stored) int {
		return cmp.Or(cmp.Compare(preceded[a.publication], preceded[b.publication]), cmp.Compare(a.start, b.start))
	}).publication, true
}
