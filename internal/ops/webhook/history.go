package webhook

import (
	"cmp"
	"slices"
)

const (
	// maxSettled is how many IDs of settled events a stream remembers. An origin that has missed more may send a duplicate.
	maxSettled = 2 * maxPending
	// maxPast is how many of those events it remembers whole. A pending event that is older than all of them is sent as it is.
	maxPast = 8
)

// History is what an origin knows of one stream. Origins store it, and pass it to each other.
// An event is settled once some origin has delivered it, or has given it up.
type History struct {
	Latest  Event    `json:"latest"`              // it gives the stream's state, and the next event follows from it
	Pending []Event  `json:"pending,omitempty"`   // oldest first
	Past    []Event  `json:"past,omitempty"`      // the latest settled events, oldest first
	Settled []string `json:"settled,omitempty"`   // the IDs of those, and of earlier ones
	OnAirAt int64    `json:"on_air_at,omitempty"` // when any origin last saw Latest's session on air; zero if that is not known
	Goodbye bool     `json:"goodbye,omitempty"`   // that session has said goodbye
	// The events of feeds and recordings have lists of their own, since release 0.8.0 takes any other type in Pending for an end.
	// A stream may have only those. Latest then has nothing but the stream's name.
	Notices   []Event  `json:"notices,omitempty"`    // the pending ones, oldest first
	Noticed   []string `json:"noticed,omitempty"`    // the IDs of the latest settled ones
	NoticedAt int64    `json:"noticed_at,omitempty"` // the time of the latest of either
	// Forgotten is not of this stream. It is the time of the newest end of any that the origins no longer remember.
	Forgotten int64 `json:"forgotten,omitempty"`
}

// activeAt returns when the stream last had an event, or was seen on air.
func (h *History) activeAt() int64 { return max(h.Latest.At, h.OnAirAt) }

// outdated reports whether a history has nothing to send, and nothing newer than an end that has been forgotten.
func (h *History) outdated(forgotten int64) bool {
	return h.waiting() == 0 && max(h.activeAt(), h.NoticedAt) <= forgotten
}

func (h *History) name() string { return h.Latest.Airing.Stream.String() }

func (h *History) size() int { return 1 + h.waiting() + len(h.Past) + len(h.Settled) + len(h.Noticed) }

func (h *History) waiting() int { return len(h.Pending) + len(h.Notices) }

func (h *History) feedNotices() (count int) {
	for _, notice := range h.Notices {
		if notice.Recording == nil {
			count++
		}
	}
	return count
}

// queue returns the pending events of both lists.
func (h *History) queue() []Event { return slices.Concat(h.Pending, h.Notices) }

// next returns the event that is to be sent first, or the zero Event.
func (h *History) next() Event {
	switch {
	case len(h.Notices) > 0 && (len(h.Pending) == 0 || h.Notices[0].At < h.Pending[0].At):
		return h.Notices[0]
	case len(h.Pending) > 0:
		return h.Pending[0]
	}
	return Event{}
}

func (h *History) clone() History {
	clone := *h
	clone.Pending, clone.Past, clone.Settled = slices.Clone(h.Pending), slices.Clone(h.Past), slices.Clone(h.Settled)
	clone.Notices, clone.Noticed = slices.Clone(h.Notices), slices.Clone(h.Noticed)
	return clone
}

// sameEvents reports whether two histories have the same latest and pending events. A change in either is news for other origins.
func (h *History) sameEvents(other *History) bool {
	return byTime(h.Latest, other.Latest) == 0 && slices.CompareFunc(h.Pending, other.Pending, byTime) == 0 && slices.CompareFunc(h.Notices, other.Notices, byTime) == 0
}

func byTime(a, b Event) int { return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.ID, b.ID)) }

func (e Event) sameID(other Event) bool { return e.ID == other.ID }

// insert puts an event in its place. Of two with one ID, the earlier stays.
func insert(events []Event, event Event) []Event {
	if i := slices.IndexFunc(events, event.sameID); i < 0 {
		events = append(events, event)
	} else if event.At < events[i].At {
		events[i] = event
	}
	slices.SortFunc(events, byTime)
	return events
}

// add makes an event the latest.
func (h *History) add(event Event) {
	h.Latest, h.OnAirAt, h.Goodbye = event, 0, false
	h.enqueue(event)
}

func (h *History) enqueue(event Event) {
	if !slices.Contains(h.Settled, event.ID) {
		h.Pending = insert(h.Pending, event)
	}
}

func (h *History) addNotice(notice Event) {
	if !slices.Contains(h.Noticed, notice.ID) {
		h.Latest.Airing.Stream, h.Notices, h.NoticedAt = notice.Airing.Stream, insert(h.Notices, notice), max(h.NoticedAt, notice.At)
	}
}

func (h *History) settleNotice(id string) {
	h.Notices, h.Noticed = slices.DeleteFunc(h.Notices, Event{ID: id}.sameID), remember(h.Noticed, id)
}

// remember adds an ID to the latest maxSettled.
func remember(ids []string, id string) []string {
	if slices.Contains(ids, id) {
		return ids
	}
	return append(ids[max(0, len(ids)+1-maxSettled):], id)
}

func (h *History) settle(event Event) {
	if event.isNotice() {
		h.settleNotice(event.ID)
		return
	}
	h.settleID(event.ID)
	h.Past = insert(h.Past, event)
	h.Past = h.Past[max(0, len(h.Past)-maxPast):]
}

func (h *History) isPast(event Event) bool { return slices.ContainsFunc(h.Past, event.sameID) }

// settleID takes an event out of the queue, and keeps it from coming back with another origin's history.
func (h *History) settleID(id string) {
	h.Pending, h.Settled = slices.DeleteFunc(h.Pending, Event{ID: id}.sameID), remember(h.Settled, id)
}

// end returns the event that ends Latest's session. The reason counts unless the session has said goodbye.
func (h *History) end(reason Reason) Event {
	if h.Goodbye {
		reason = Stopped
	}
	return h.Latest.thenEnded(h.OnAirAt, reason)
}

// events returns the past and the pending ones in the order of their timestamps, as the receiver will have them.
func (h *History) events() []Event {
	return slices.SortedFunc(slices.Values(slices.Concat(h.Past, h.Pending)), byTime)
}

// merge takes in another origin's history.
func (h *History) merge(other History) {
	if len(other.Past) == 0 && slices.Contains(other.Settled, other.Latest.ID) { // the files of 0.7.0 have no Past
		h.settle(other.Latest)
	}
	for _, id := range other.Settled {
		h.settleID(id)
	}
	for _, event := range other.Past {
		h.settle(event)
	}
	for _, event := range other.Pending {
		h.enqueue(event)
	}
	for _, id := range other.Noticed {
		h.settleNotice(id)
	}
	for _, notice := range other.Notices {
		h.addNotice(notice)
	}
	h.Latest.Airing.Stream, h.NoticedAt = other.Latest.Airing.Stream, max(h.NoticedAt, other.NoticedAt)
	earlier := other
	if byTime(other.Latest, h.Latest) > 0 {
		earlier = *h
		h.Latest, h.OnAirAt, h.Goodbye = other.Latest, other.OnAirAt, other.Goodbye
	}
	if earlier.Latest.sameID(h.Latest) {
		h.OnAirAt, h.Goodbye = max(h.OnAirAt, earlier.OnAirAt), h.Goodbye || earlier.Goodbye
	}
	// An origin that never knew of the earlier session has reported a start after it, and no end.
	events := h.events()
	if i := slices.IndexFunc(events, earlier.Latest.sameID); i >= 0 && i+1 < len(events) && earlier.Latest.live() {
		end, next := earlier.end(OriginLost), events[i+1]
		// A short gap may only show how old the copy is. It gets no end if the second start can become a takeover, or the first be dropped.
		needed := next.At-end.At > endGrace.Milliseconds() || h.isPast(next) && (earlier.Goodbye || h.toldLive(events[:i+1]))
		if next.Type == Started && needed && end.At < next.At && !next.Airing.is(end.Airing) {
			h.enqueue(end)
		}
	}
}

// toldLive reports whether the receiver has had one of some events that puts a session on air, with no end after it.
func (h *History) toldLive(events []Event) bool {
	for _, event := range slices.Backward(events) {
		if !event.live() || h.isPast(event) {
			return event.live()
		}
	}
	return false
}

// reconcile makes the pending events fit the others, since origins that were apart may have counted the same outage differently.
// Afterwards the last event has the stream's state, a start follows each end, and no event repeats the one before it.
// Only events that are both settled can break that, and an end that corrects the sender in a settled one.
func (h *History) reconcile() {
	events := h.events()
	if n := len(events); n > 0 && !events[n-1].sameState(h.Latest) { // the receiver has had Latest's ID with an earlier time
		h.Latest.ID, h.Latest.At = eventID(events[n-1].ID, h.Latest.ID), h.Latest.At+1
		h.enqueue(h.Latest)
		events = h.events()
	}
	var kept []Event
	var before Event
	var sender Airing // the last that the receiver has had on air
	for i, event := range events {
		if !h.isPast(event) {
			repeats := before.ID != "" && before.sameState(event) && !event.corrects(before, sender)
			contradicted := i+1 < len(events) && !event.live() && h.rulesOut(events[i+1], event, sender)
			if repeats || contradicted || !before.live() && h.overlapsAStart(events[i:]) {
				continue
			}
			if before.ID != "" && event.live() {
				event.Type = before.nextLiveType()
			}
			if kept = append(kept, event); event.sameID(h.Latest) {
				h.Latest.Type = event.Type
			}
		}
		if before = event; event.live() {
			sender = event.Airing
		}
	}
	h.Pending = kept
}

// overlapsAStart reports whether some pending events put sessions on air, and the receiver has had a later start with no end before it.
// Those sessions were on the side of a split that sent nothing. An end would be false, and one that is still on air gets a takeover.
func (h *History) overlapsAStart(events []Event) bool {
	i := slices.IndexFunc(events, func(e Event) bool { return !e.live() || h.isPast(e) })
	return i > 0 && events[i].Type == Started
}

// rulesOut reports whether a pending end must give way to the event after it.
func (h *History) rulesOut(next, end Event, sender Airing) bool {
	return next.corrects(end, sender) || h.isPast(next) && next.Type != Started && !end.corrects(next, sender)
}

// corrects reports whether both events are ends, and only this one names the last sender.
func (e Event) corrects(other Event, sender Airing) bool {
	return !e.live() && !other.live() && e.Airing.is(sender) && !other.Airing.is(sender)
}
