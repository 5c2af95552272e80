package signal

import (
	"slices"
	"strings"
	"time"
)

// Terms are the limits that a watch token sets on its sessions. The zero Terms set none.
// They travel apart from a session's other state, since a node of release 0.7.1 would skip them, and must never have such a session.
type Terms struct {
	Until   int64      `codec:",omitempty"` // the Unix time at which they end
	Streams StreamList `codec:",omitempty"` // that they may have
	Layers  int        `codec:",omitempty"` // how many of a stream's layers they may get, from the lowest
	Screens int        `codec:",omitempty"` // how many the Account may have at once
	Account uint64     `codec:",omitempty"` // a hash of the token's sub, if it has Screens

	// A door adds these for one session. Both are Unix nanoseconds, which make them unique.
	Opened int64 `codec:",omitempty"` // when the session was asked for
	Screen int64 `codec:",omitempty"` // when its viewer's first was, if it has Screens
}

// Limit reports whether there are any.
func (t Terms) Limit() bool { return t != Terms{} }

// CheckTime returns a *Refusal once the time is up.
func (t Terms) CheckTime(now time.Time) error {
	if t.Until == 0 || now.Unix() < t.Until {
		return nil
	}
	return Refuse(TimeUp, "the token's time ended at %s", time.Unix(t.Until, 0).UTC().Format(time.RFC3339))
}

// StreamList names some streams, with commas between them. The empty list stands for all.
type StreamList string

// ListStreams returns the one list of these names, whatever their order.
func ListStreams(names []string) StreamList {
	return StreamList(strings.Join(slices.Compact(slices.Sorted(slices.Values(names))), ","))
}

// Has reports whether the stream is one of them.
func (l StreamList) Has(stream string) bool {
	for name := range strings.SplitSeq(string(l), ",") {
		if name == stream {
			return true
		}
	}
	return l == ""
}

// Covers reports whether it has all of the other's streams.
func (l StreamList) Covers(other StreamList) bool {
	for name := range strings.SplitSeq(string(other), ",") {
		if !l.Has(name) {
			return false
		}
	}
	return true
}

// Sole reports whether it has just one stream.
func (l StreamList) Sole() bool { return l != "" && !strings.Contains(string(l), ",") }

// Allows returns a *Refusal unless it has the stream.
func (l StreamList) Allows(stream string) error {
	if l.Has(stream) {
		return nil
	}
	return Refuse(Forbidden, "the token is only for the streams %s", l)
}
