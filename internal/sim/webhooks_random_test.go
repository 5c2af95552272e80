package sim

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/ops/webhook"
)

func init() { schedules["webhooks-at-random"] = schedule{webhooksAtRandom, 12} }

// spell is a time for which a sender ran, or a fault lasted.
type spell struct {
	from, until time.Time
	goodbye     bool
}

func (s spell) has(at time.Time, before, after time.Duration) bool {
	return at.After(s.from.Add(-before)) && at.Before(s.until.Add(after))
}

// show is what really happened to one stream.
type show struct {
	id     media.StreamID
	sender *sender // nil while it has none
	spells []spell
}

func (w *world) startOrStop(s *show) {
	if s.sender == nil {
		w.step("%s starts", s.id)
		s.spells = append(s.spells, spell{from: time.Now(), until: time.Now().Add(time.Hour)})
		s.sender = w.publishAs(s.id, "?origin="+oneOf(w, w.origins...).name)
		time.Sleep(2 * time.Second) // a briefer sender may go unreported
		return
	}
	last := &s.spells[len(s.spells)-1]
	last.until, last.goodbye = time.Now(), oneOf(w, false, true)
	if w.step("%s stops; with a goodbye: %v", s.id, last.goodbye); last.goodbye {
		go s.sender.leave()
	} else {
		s.sender.machine.Kill()
	}
	s.sender = nil
}

// webhooksAtRandom starts, stops and kills senders, while one origin after another is killed, paused or cut off, and the receiver fails.
func webhooksAtRandom(w *world) {
	l, _ := w.smallLayout(seats, 2)
	l.origins, l.thinning = oneOf(w, 1, 2, 3), 1
	r := w.receiveWebhooks(l.origins == 1 || oneOf(w, false, true))
	w.start(l)
	var shows []*show
	for i := range 4 {
		shows = append(shows, &show{id: media.StreamID{Broadcast: "cup", Stream: fmt.Sprint("camera", i)}})
	}
	// Ends, takeovers and time-outs compete after about 2 s and 13 s.
	wait := func() {
		time.Sleep(oneOf(w, between(w, 0, 3*time.Second), between(w, 0, 3*time.Second), between(w, 10*time.Second, 15*time.Second)))
	}
	churn := func(mayStart bool) {
		for range between(w, 1, 5) {
			if s := oneOf(w, shows...); s.sender != nil || mayStart {
				w.startOrStop(s)
			}
			wait()
		}
	}
	var faults []spell
	for range 4 {
		r.fault = oneOf[http.HandlerFunc](w, nil, nil, nil, failing, hanging)
		churn(true)
		began := time.Now()
		mend := oneOf(w, w.kill, w.pause, func(s *server) func() { return w.cut(s, everyone) })(oneOf(w, w.origins...))
		churn(l.origins > 1)
		mend()
		faults = append(faults, spell{from: began, until: time.Now()})
		time.Sleep(between(w, 10*time.Second, 30*time.Second))
	}
	r.fault = nil
	time.Sleep(90 * time.Second)
	for _, s := range shows {
		events := slices.DeleteFunc(slices.Clone(r.events), func(e webhook.Payload) bool { return e.Data.Stream != s.id.Stream })
		slices.SortFunc(events, func(a, b webhook.Payload) int { return a.Timestamp.Compare(b.Timestamp) })
		for _, event := range events {
			w.step("%s has had %s of %s %s, dated %v", s.id, event.Type, event.Data.Origin, event.Data.Reason, event.Timestamp)
		}
		for _, flaw := range slices.Concat(s.falsehoods(events, faults), s.omissions(events, faults)) {
			w.failf("%s: %s", s.id, flaw)
		}
	}
}

// falsehoods returns what is wrong with a stream's events, which are in the order of their timestamps.
func (s *show) falsehoods(events []webhook.Payload, faults []spell) (flaws []string) {
	// A time on air is seen every half second, and stored every 2 s.
	const early, late = 3 * time.Second, time.Second
	live := false
	for _, event := range events {
		at, reason := event.Timestamp, event.Data.Reason
		sent := slices.ContainsFunc(s.spells, func(sp spell) bool { return sp.has(at, 0, late) })
		stop := slices.IndexFunc(s.spells, func(sp spell) bool {
			return spell{from: sp.until, until: sp.until}.has(at, early, late) && sp.goodbye == (reason == webhook.Stopped)
		})
		// A fault may take the stream off air, lose a goodbye, or take the origin away before the end is due.
		troubled := slices.ContainsFunc(faults, func(f spell) bool { return f.has(at, 15*time.Second, 5*time.Second) })
		switch {
		case live == (event.Type == webhook.Started):
			flaws = append(flaws, fmt.Sprintf("%s at %v cannot follow the event before it", event.Type, at))
		case !sent:
			flaws = append(flaws, fmt.Sprintf("%s is dated %v, when there was no sender", event.Type, at))
		case event.Data.Live:
		case reason == webhook.Stopped && stop < 0, !troubled && (stop < 0 || reason == webhook.OriginLost):
			flaws = append(flaws, fmt.Sprintf("it did not end at %v as %s", at, reason))
		}
		live = event.Data.Live
	}
	if live != (s.sender != nil) {
		flaws = append(flaws, "the last event has the wrong state")
	}
	return flaws
}

// omissions returns the starts and the long outages for which there is no event.
func (s *show) omissions(events []webhook.Payload, faults []spell) (flaws []string) {
	liveAt := func(at time.Time) (live bool) {
		for _, event := range events {
			if event.Timestamp.Before(at) {
				live = event.Data.Live
			}
		}
		return live
	}
	for i, sp := range s.spells {
		troubled := slices.ContainsFunc(faults, func(f spell) bool { return f.has(sp.from, time.Millisecond, 0) })
		if !troubled && !slices.ContainsFunc(events, func(e webhook.Payload) bool { return e.Data.Live && sp.has(e.Timestamp, 0, 0) }) {
			flaws = append(flaws, fmt.Sprintf("the sender of %v has no event", sp.from))
		}
		back := time.Now()
		if i+1 < len(s.spells) {
			back = s.spells[i+1].from
		}
		if later := sp.until.Add(20 * time.Second); back.After(later) && liveAt(later) {
			flaws = append(flaws, fmt.Sprintf("the outage from %v has no event", sp.until))
		}
	}
	return flaws
}
