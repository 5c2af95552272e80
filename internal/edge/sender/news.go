package sender

import (
	"cmp"
	"encoding/binary"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/egress"
	"spillway.example/spillway/internal/rtc/bulletin"
)

// countsAt is where a sender report has its counts of packets and octets (RFC 3550, section 6.4.1).
const countsAt = 20

// news tells a viewer which streams are live, in its sender reports.
type news struct {
	wanted    bool // it never changes once the session is open
	bulletin  atomic.Pointer[bulletin.Bulletin]
	step      int
	steppedAt mono.Time
	dismissal bulletin.Part // zero until the session ends
}

// WantsNews reports whether the viewer is to be told which streams are live. Any goroutine may call it, and Announce too.
func (tx *Sender) WantsNews() bool { return tx.news.wanted }

// Announce sets what it is told.
func (tx *Sender) Announce(b *bulletin.Bulletin) {
	if tx.news.bulletin.Load() != b {
		tx.news.bulletin.Store(b)
	}
}

// TellEnd tells a viewer that reads the news why its session is about to be closed, if a front door might not know.
func (tx *Sender) TellEnd(now mono.Time, conn rtcpWriter, reason signal.Reason) {
	if part, found := bulletin.Dismissal(reason); found && tx.news.wanted {
		tx.news.dismissal = part
		tx.writeReports(now, conn, true, mostCopies)
	}
}

// newsEvery shortens the time between reports while the news is fresh, unless the edge has no time for that.
func (tx *Sender) newsEvery(now mono.Time, usual time.Duration) time.Duration {
	if b := tx.news.bulletin.Load(); b != nil && b.Interval(now, 1) < usual && !tx.shared.behind() {
		return min(usual, b.Interval(now, tx.readable(nil)))
	}
	return usual
}

// putNews writes a part of the news into a track's report.
func (tx *Sender) putNews(now mono.Time, track *egress.DownTrack, report []byte) {
	n := &tx.news
	if !n.wanted {
		return
	}
	if now.Sub(n.steppedAt) >= bulletin.Step {
		n.step, n.steppedAt = n.step+1, now
	}
	binary.BigEndian.PutUint64(report[countsAt:], uint64(cmp.Or(n.dismissal, n.bulletin.Load().Part(n.step, tx.readable(track), tx.readable(nil)))))
}

// readable counts the tracks before the given one, or all, that have carried a packet. A browser shows the reports of no other.
func (tx *Sender) readable(before *egress.DownTrack) (count int) {
	for i := range tx.streams {
		s := &tx.streams[i]
		if &s.video == before {
			break
		}
		if s.video.Numbers().Packets > 0 {
			count++
		}
		if s.sound != nil && &s.sound.track == before {
			break
		}
		if s.sound != nil && s.sound.track.Numbers().Packets > 0 {
			count++
		}
	}
	return count
}
