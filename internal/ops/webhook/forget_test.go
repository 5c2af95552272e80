package webhook

import (
	"strconv"
	"testing"
	"time"

	"spillway.example/spillway/internal/media"
)

// watcher is an origin whose receiver takes every event at once.
type watcher struct {
	tracker
	now time.Time
}

// see has it get one report until any end is due, and returns what it sends.
func (w *watcher) see(report Report) (sent []Event) {
	for range 2 {
		w.now = w.now.Add(endGrace)
		w.observe(w.now, survey{began: w.now, reports: map[string]Report{"b": report}, whole: true})
		for event, ok := w.due(w.now, 0, w.version); ok; event, ok = w.due(w.now, 0, w.version) {
			sent = append(sent, event)
			w.finish(w.now, event, true)
		}
	}
	return sent
}

func (w *watcher) newSession(origin string) Report {
	return Report{OnAir: []Airing{{Stream: game, Origin: origin, Since: w.now.UnixMilli()}}}
}

func (w *watcher) seeOthersComeAndGo(streams int, beside Report) {
	report := beside
	for i := range streams {
		report.OnAir = append(report.OnAir, Airing{Stream: media.StreamID{Broadcast: "other", Stream: strconv.Itoa(i)}, Origin: "b", Since: w.now.UnixMilli()})
	}
	w.see(report)
	w.see(beside)
}

func TestASenderThatWasSilentForLongStartsAgain(t *testing.T) {
	w := watcher{now: time.UnixMilli(1e6)}
	session, silent := w.newSession("b"), Report{Silent: []media.StreamID{game}}
	start, end := w.see(session)[0], w.see(silent)[0]
	w.seeOthersComeAndGo(2*maxOldEnds, silent)
	w.now = w.now.Add(1000 * endedMemory)
	if w.see(silent); len(w.streams) != 1+maxOldEnds {
		t.Errorf("it remembers %d streams", len(w.streams))
	}
	if sent := w.see(session); len(sent) != 1 || sent[0].Type != Started || sent[0].sameID(start) || sent[0].At <= end.At {
		t.Errorf("after %+v and %+v it sends %+v", start, end, sent)
	}
}

func TestAnOriginThatReturnsMuchLaterEndsNoStreamAgain(t *testing.T) {
	returnAfter(t, maxOldEnds-1)
}

func TestAnOriginThatReturnsAfterManyStreamsEndsNoStreamAgain(t *testing.T) {
	returnAfter(t, maxOldEnds)
}

func returnAfter(t *testing.T, otherStreams int) {
	stayed := watcher{now: time.UnixMilli(1e6)}
	stayed.see(stayed.newSession("a"))
	disk := stayed.changedSince(0)
	stayed.see(stayed.newSession("b"))
	stayed.see(Report{})
	stayed.seeOthersComeAndGo(otherStreams, Report{})
	stayed.now = stayed.now.Add(1000 * endedMemory)
	stayed.see(Report{})

	back := watcher{now: stayed.now}
	back.adopt(back.now, disk)
	stayed.adopt(stayed.now, back.changedSince(0))
	back.adopt(back.now, stayed.changedSince(0))
	if sent := append(back.see(Report{}), stayed.see(Report{})...); len(sent) > 0 {
		t.Errorf("they send %+v", sent)
	}
}

// An end may wait for as long as a split lasts, while other streams come and go.
func TestAnEndThatHasWaitedBeyondWhatIsRememberedIsStillSent(t *testing.T) {
	first := watcher{now: time.UnixMilli(1e6)}
	first.see(first.newSession("a"))
	waiting := *first.streams[game]
	delete(first.streams, game)
	first.seeOthersComeAndGo(2*maxOldEnds, Report{})
	first.streams[game] = &waiting
	first.now = first.now.Add(2 * endedMemory)
	second := watcher{now: first.now}
	second.adopt(second.now, first.changedSince(0))
	for _, pair := range [][2]*watcher{{&first, &second}, {&second, &first}} {
		pair[0].observe(first.now, survey{began: first.now})
		pair[1].adopt(first.now, pair[0].changedSince(0))
	}
	if sent := second.see(Report{}); len(sent) != 1 || sent[0].Type != Ended {
		t.Errorf("the origin that forgot last sends %+v", sent)
	}
}
