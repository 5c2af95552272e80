package viewer

import (
	"slices"
	"time"

	"github.com/pion/rtcp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/rtc/bulletin"
)

// followWithin spreads an audience's requests for a new stream. The player has the same number.
const followWithin = 4 * time.Second

// news is what the viewer's edges have said of the live streams.
type news struct {
	reader    bulletin.Reader
	list      bulletin.List
	known     bool
	followAt  mono.Time // zero unless the list is to be acted on
	dismissal error     // why the viewer must ask for no other session, if its edge has said so
}

// Live returns the streams that are live, and false until an edge has said which those are.
func (v *Viewer) Live() (bulletin.List, bool) { return v.news.list, v.news.known }

// readNews takes the part of a bulletin that a sender report carries.
func (s *session) readNews(now mono.Time, report *rtcp.SenderReport) {
	v := s.viewer
	if !s.grant.Answer.TellsLive || s != v.latest {
		return
	}
	part, isNews := bulletin.Counts(report.PacketCount, report.OctetCount)
	if !isNews && (s.lines.drops || len(s.lines.streams) > s.lines.offered) { // it has migrated to an edge that knows only the offer's streams
		s.handOverAt = min(s.handOverAt, now)
	}
	if !isNews {
		return
	}
	if reason, ends := part.Dismissal(); ends {
		v.news.dismissal = &dial.RefusedError{Status: reason.Status(), Reason: string(reason), Detail: "the edge has ended the session"}
	}
	if text, complete := v.news.reader.Read(part); complete {
		v.news.list, v.news.known = bulletin.Parse(text), true
		if v.config.Follow && v.news.followAt == 0 {
			v.news.followAt = now.Add(time.Duration(v.random.Int64N(int64(followWithin))))
		}
	}
}

// follow adds the streams that have become live, as the watch page does: on their lowest layers, and commentaries muted.
// One that has ended keeps its line until a live one needs the room. It returns when it is next due.
func (v *Viewer) follow(now mono.Time) mono.Time {
	n := &v.news
	if n.followAt == 0 {
		return mono.Never
	} else if now < n.followAt {
		return n.followAt
	}
	n.followAt = 0
	wishes := v.config.Target.Wishes()
	ended := func(w Wish) bool {
		return !slices.ContainsFunc(n.list.Streams, func(s bulletin.Stream) bool { return s.Name == w.Stream })
	}
	for _, live := range n.list.Streams {
		if slices.ContainsFunc(wishes, func(w Wish) bool { return w.Stream == live.Name }) {
			continue
		}
		if i := slices.IndexFunc(wishes, ended); i >= 0 && len(wishes) == signal.MaxStreams {
			wishes = slices.Delete(wishes, i, i+1)
		}
		if len(wishes) < signal.MaxStreams {
			wishes = append(wishes, Wish{Stream: live.Name, Muted: live.Language != ""})
		}
	}
	if !slices.Equal(wishes, v.config.Target.Wishes()) {
		_ = v.Want(now, wishes, nil) // a viewer that may add no stream is told of none
	}
	return mono.Never
}
