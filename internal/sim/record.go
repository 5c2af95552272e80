package sim

import (
	"fmt"
	"iter"
	"slices"
	"sort"
	"strings"
	"time"
)

// freeze is the longest gap between two frames that does not count as losing the picture.
const freeze = time.Second

// record is what one viewer saw. Times count from the world's beginning.
type record struct {
	id         int
	came, left time.Duration
	offers     []time.Duration
	inquiries  []time.Duration // those of the offers that only ask whether another edge would do better
	setbacks   []setback
	sessions   []session
	migrations []session // of any of them, to a backup edge
	frames     []shown
	pauses     []span // in which it asked for no video
}

type setback struct {
	at     time.Duration
	reason string        // empty unless it was told one
	limit  string        // that the refusal names
	wait   time.Duration // as Retry-After gave it
	err    error
	request
}

// request is an offer that a door refused. It is zero for any other setback.
type request struct {
	asked time.Duration
	door  *server
}

type session struct {
	granted   time.Duration
	edge      string
	forwarded bool // by another node's door
}

type shown struct {
	at time.Duration
	picture
}

// span is a stretch of time.
type span struct{ from, to time.Duration }

func since(from time.Duration) span { return span{from, now()} }

func (s span) length() time.Duration      { return s.to - s.from }
func (s span) holds(t time.Duration) bool { return s.from <= t && t <= s.to }
func (s span) overlaps(o span) bool       { return s.from < o.to && o.from < s.to }

func (s span) String() string {
	return fmt.Sprintf("%.2f to %.2f s", s.from.Seconds(), s.to.Seconds())
}

// framesIn returns the frames that were shown during the span.
func (r *record) framesIn(s span) []shown {
	first := func(t time.Duration) int {
		return sort.Search(len(r.frames), func(i int) bool { return r.frames[i].at >= t })
	}
	return r.frames[first(s.from):first(s.to)]
}

// gaps yields the time after each frame: until the next, or until the viewer left or the present. Its pauses are left out.
func (r *record) gaps() iter.Seq[span] {
	return func(yield func(span) bool) {
		for i, frame := range r.frames {
			gap := span{frame.at, min(r.left, now())}
			if i+1 < len(r.frames) {
				gap.to = r.frames[i+1].at
			}
			for _, pause := range r.pauses {
				if !pause.overlaps(gap) {
					continue
				}
				if gap.from < pause.from && !yield(span{gap.from, pause.from}) {
					return
				}
				gap.from = min(pause.to, gap.to)
			}
			if !yield(gap) {
				return
			}
		}
	}
}

// longestGap returns the longest of the gaps that overlap the span.
func (r *record) longestGap(s span) (longest span) {
	for gap := range r.gaps() {
		if gap.overlaps(s) && gap.length() > longest.length() {
			longest = gap
		}
	}
	return longest
}

func (r *record) watchesAt(t time.Duration) bool {
	return t < r.left && len(r.framesIn(span{t - freeze, t})) > 0
}

// edgeAt returns the edge of the latest session by then.
func (r *record) edgeAt(t time.Duration) (edge string) {
	var since time.Duration
	for _, stays := range [...][]session{r.sessions, r.migrations} {
		for _, s := range stays {
			if since <= s.granted && s.granted <= t {
				edge, since = s.edge, s.granted
			}
		}
	}
	return edge
}

func (r *record) movedIn(s span) bool {
	return len(r.sessions) > 1 && slices.ContainsFunc(r.sessions[1:], func(next session) bool { return s.holds(next.granted) })
}

func (r *record) offersIn(s span) (count int) {
	for _, at := range r.offers {
		if s.holds(at) {
			count++
		}
	}
	return count
}

func (r *record) toldWhyIn(s span) bool {
	return slices.ContainsFunc(r.setbacks, func(told setback) bool { return told.reason != "" && s.holds(told.at) })
}

// String tells the viewer's story.
func (r *record) String() string {
	type line struct {
		at   time.Duration
		text string
	}
	var lines []line
	for _, at := range r.offers {
		lines = append(lines, line{at, "asks"})
	}
	for _, s := range r.setbacks {
		lines = append(lines, line{s.at, s.err.Error()})
	}
	for _, s := range r.sessions {
		lines = append(lines, line{s.granted, "is seated on " + s.edge})
	}
	for _, s := range r.migrations {
		lines = append(lines, line{s.granted, "migrates to " + s.edge})
	}
	for i, frame := range r.frames {
		if i == 0 || frame.layer != r.frames[i-1].layer || frame.at-r.frames[i-1].at > freeze/2 {
			lines = append(lines, line{frame.at, fmt.Sprintf("plays %+v", frame.picture)})
		}
	}
	for gap := range r.gaps() {
		if gap.length() > freeze/2 {
			lines = append(lines, line{gap.from, "stands"})
		}
	}
	sort.SliceStable(lines, func(i, j int) bool { return lines[i].at < lines[j].at })
	var story strings.Builder
	for _, l := range lines {
		fmt.Fprintf(&story, "  %7.3f viewer %d %s\n", l.at.Seconds(), r.id, l.text)
	}
	return story.String()
}

// audience is some of a world's viewers.
type audience []*watcher

func (a audience) where(holds func(*watcher) bool) audience {
	return slices.DeleteFunc(slices.Clone(a), func(v *watcher) bool { return !holds(v) })
}

func (a audience) count(holds func(*watcher) bool) (count int) {
	for _, v := range a {
		if holds(v) {
			count++
		}
	}
	return count
}

func (a audience) watchingAt(t time.Duration) audience {
	return a.where(func(v *watcher) bool { return v.watchesAt(t) })
}

// split returns those who are seated on the edge, and the others.
func (a audience) split(edge *server) (on, off audience) {
	isOn := func(v *watcher) bool { return v.edgeAt(now()) == edge.name }
	return a.where(isOn), a.where(func(v *watcher) bool { return !isOn(v) })
}
