package audience

import (
	"slices"
	"strings"
	"time"
	"unicode"

	"spillway.example/spillway/internal/control/signal"
)

// The limits of a Report.
const (
	MaxReportBytes  = 4 << 10
	maxReportEvents = 16
	maxReasonRunes  = 64
	longestReported = 24 * time.Hour
	// A session may send freeReports, and one more for each reportEvery that it has lasted.
	freeReports, reportEvery = 3, 10 * time.Second
)

// Report is a player's account of what it has really shown. Anybody with a token can make one up, so it is only ever text and bounded numbers.
type Report struct {
	Events []Reported `json:"events"`
}

// Reported is one event of a Report.
type Reported struct {
	Kind     string `json:"kind"`   // freeze, slow-start or no-start
	AgoMS    int64  `json:"ago_ms"` // since it began, so that the player's clock does not matter
	LastedMS int64  `json:"lasted_ms"`
	Reason   string `json:"reason"`
}

func (e Reported) kind() Kind { return Kind("player-" + e.Kind) }

// Check returns a *signal.Refusal for a report beyond the limits.
func (r Report) Check() error {
	if len(r.Events) == 0 || len(r.Events) > maxReportEvents {
		return signal.Refuse(signal.BadRequest, "a report has from 1 to %d events", maxReportEvents)
	}
	for _, e := range r.Events {
		switch {
		case !e.kind().isPlayers():
			return signal.Refuse(signal.BadRequest, "an event's kind is freeze, slow-start or no-start")
		case e.LastedMS < 0 || e.LastedMS > e.AgoMS || e.AgoMS > longestReported.Milliseconds():
			return signal.Refuse(signal.BadRequest, "an event needs 0 <= lasted_ms <= ago_ms <= a day")
		case len([]rune(e.Reason)) > maxReasonRunes || strings.ContainsFunc(e.Reason, func(c rune) bool { return !unicode.IsPrint(c) }):
			return signal.Refuse(signal.BadRequest, "a reason has up to %d printable characters", maxReasonRunes)
		}
	}
	return nil
}

func (r Report) events(node string) (all []Event) {
	for _, e := range r.Events {
		at := time.Now().Add(-time.Duration(e.AgoMS) * time.Millisecond).Truncate(time.Millisecond).UTC()
		all = append(all, Event{At: at, Kind: e.kind(), Node: node, Seconds: seconds(e.LastedMS), Reason: e.Reason})
	}
	return all
}

// allowReport counts a report of a session, or refuses it.
func allowReport(reports *int, lasted time.Duration) error {
	if *reports >= freeReports+int(lasted/reportEvery) {
		return signal.Refuse(signal.RateLimited, "a session may send a report every %v", reportEvery)
	}
	*reports++
	return nil
}

// TakeReport adds a checked report to the stay of a session that is here, or lately was. Errors are *signal.Refusal.
func (r *Register) TakeReport(session string, report Report) error {
	id, reported := PublicID(session), report.events(r.Node)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.visits = append(r.visits, r.arrivals.Take()...)
	if i := slices.IndexFunc(r.visits, func(v *Visit) bool { return v.whose().Session == session }); i >= 0 {
		v := r.visits[i]
		v.mu.Lock()
		defer v.mu.Unlock()
		if err := allowReport(&v.diary.reports, time.Since(time.UnixMilli(v.history.Started))); err != nil {
			return err
		}
		for _, event := range reported {
			v.diary.note(event)
		}
		r.countReported(v.identity, reported)
		return nil
	}
	for i, past := range slices.Backward(r.past.all) {
		if past.ID != id {
			continue
		}
		changed := *past // others may be reading the old one
		if err := allowReport(&changed.reports, 0); err != nil {
			return err
		}
		all := events(slices.Clone(past.Events))
		for _, event := range reported {
			if all.add(event) {
				changed.Dropped++
			}
		}
		changed.Events = all
		r.past.all[i], r.past.weight = &changed, r.past.weight+changed.weight()-past.weight()
		r.countReported(Identity{Broadcast: past.Broadcast, Device: past.Device}, reported)
		return nil
	}
	return signal.Refuse(signal.NoSession, "there is no such session")
}

// TakeLoneReport is TakeReport for a player that has no session.
func (r *Register) TakeLoneReport(who Identity, report Report) error {
	reported, now := report.events(r.Node), time.Now().Truncate(time.Millisecond).UTC()
	r.mu.Lock()
	defer r.mu.Unlock()
	if who.Holder != (signal.Holder{}) {
		// One token's reports must not push all other viewers' stays out.
		earlier := 0
		for i := len(r.past.all) - 1; i >= 0 && now.Sub(r.past.all[i].Ended) < freeReports*reportEvery; i-- {
			if past := r.past.all[i]; past.ID == "" && past.Token == who.Holder.Token {
				earlier++
			}
		}
		if err := allowReport(&earlier, 0); err != nil {
			return err
		}
		r.entry(who.Broadcast, maxRefusedBroadcasts) // anybody else could make names up
		r.past.add(&pastStay{Stay: Stay{Events: reported, Session: Session{
			Version: SessionVersion, Holder: who.Holder.Name, Token: who.Holder.Token, Broadcast: strings.Clone(who.Broadcast), Device: who.Device,
			Streams: []Stream{}, Started: reported[0].At, Ended: now, End: Unconnected,
		}}})
	}
	r.countReported(who, reported)
	return nil
}
