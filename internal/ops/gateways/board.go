// Package gateways keeps what ingest gateways report of their feeds.
//
// A gateway holds no cluster secret, so it reports each feed to a front door with that feed's own publish token. The door tells every origin.
// Nothing is stored: a gateway repeats itself every two seconds. journal/gateways-in-the-fleet.md has the alternatives.
package gateways

import (
	"cmp"
	"crypto/rand"
	"slices"
	"sync"
	"time"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ops/status"
)

const (
	// A feed is lost once it has missed several reports.
	lostAfter = 10 * time.Second
	// memory is how long a refusal or a loss stays listed, unless the encoder is back sooner.
	memory = 5 * time.Minute
	// maxFeeds bounds a board, and maxBadTokens those of its records that need no token.
	maxFeeds, maxBadTokens = 1024, 8
)

var (
	errUnknownFeed = signal.Refuse(signal.Unauthorized, "the first report of a feed needs its publish token")
	errBoardFull   = signal.Refuse(signal.TooLarge, "the fleet lists %d feeds, which is its limit", maxFeeds)
)

// Entry is a report on its way from a door to the origins.
type Entry struct {
	// ID names the encoder's connection. Only its gateway knows it, so it stands for a token that has since expired or been revoked.
	ID       string
	Verified bool // the report came with a good token
	Feed     status.Feed
}

type record struct {
	Entry
	cause   string    // the ID under which it came into its state
	since   time.Time // when that was
	heardAt time.Time // by this node's clock
}

// Board is one node's list of feeds. Its zero value is empty, and any goroutine may use it.
type Board struct {
	mu      sync.Mutex
	records []*record
}

// Take notes a report.
func (b *Board) Take(now time.Time, entry Entry) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.forget(now)
	next := &record{Entry: entry, cause: entry.ID, since: now, heardAt: now}
	feed := &next.Feed
	feed.Began = feed.Heard
	own := slices.IndexFunc(b.records, func(r *record) bool {
		return r.ID == entry.ID && r.Feed.Broadcast == feed.Broadcast && r.Feed.Stream == feed.Stream
	})
	switch {
	case own >= 0 && !b.records[own].Feed.State.Runs(): // the connection is over, and this report is late or a repeat
		return nil
	case own >= 0:
		feed.Began, feed.Holder = b.records[own].Feed.Began, b.records[own].Feed.Holder
		if b.records[own].Feed.State == feed.State && b.records[own].Feed.Detail == feed.Detail {
			next.since = b.records[own].since
		}
		b.records = slices.Delete(b.records, own, own+1)
	case !entry.Verified && feed.State != status.FeedBadToken:
		return errUnknownFeed
	}
	if !feed.State.Runs() && feed.State != status.FeedEnded {
		feed.Times = 1
	}
	b.records = slices.DeleteFunc(b.records, func(r *record) bool {
		outdated := feed.Outdates(r.Feed)
		if outdated && feed.Times > 0 && r.Feed.State == feed.State && r.Feed.Reason == feed.Reason { // an encoder reconnects by itself
			feed.Times, next.cause, next.since = r.Feed.Times+1, r.cause, r.since
		}
		return outdated
	})
	if len(b.records) >= maxFeeds {
		return errBoardFull
	}
	b.records = append(b.records, next)
	return nil
}

// NoteBadToken lists a caller whose token this node's door has refused, in place of the oldest if there are many.
func (b *Board) NoteBadToken(now time.Time, feed status.Feed) {
	feed.State, feed.Heard = status.FeedBadToken, now
	_ = b.Take(now, Entry{ID: rand.Text(), Feed: feed}) // a full board has better things to list
	b.mu.Lock()
	defer b.mu.Unlock()
	kept := 0
	for i, r := range slices.Backward(b.records) {
		if r.Feed.State != status.FeedBadToken {
			continue
		}
		if kept++; kept > maxBadTokens {
			b.records = slices.Delete(b.records, i, i+1)
			return
		}
	}
}

// forget keeps an ended feed only for as long as one of its reports could still be on its way.
func (b *Board) forget(now time.Time) {
	b.records = slices.DeleteFunc(b.records, func(r *record) bool {
		return now.Sub(r.heardAt) > memory || r.Feed.State == status.FeedEnded && now.Sub(r.heardAt) > lostAfter
	})
}

func (r *record) at(now time.Time) (feed status.Feed, since time.Time) {
	if feed, since = r.Feed, r.since; feed.State.Runs() && now.Sub(r.heardAt) > lostAfter {
		feed.State, feed.Detail, since = status.FeedLost, "its gateway has stopped, or reaches no front door", r.heardAt.Add(lostAfter)
	}
	return feed, since
}

// Feeds lists the records.
func (b *Board) Feeds(now time.Time) (feeds []status.Feed) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.forget(now)
	for _, r := range b.records {
		feed, _ := r.at(now)
		feeds = append(feeds, feed)
	}
	return feeds
}

// Trouble is a feed that needs attention.
type Trouble struct {
	status.Feed
	Cause string // the same at every origin, for as long as the trouble lasts. It is a secret
	Since time.Time
}

// Troubles lists them, the oldest first.
func (b *Board) Troubles(now time.Time) (troubles []Trouble) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.forget(now)
	for _, r := range b.records {
		if feed, since := r.at(now); feed.State.Troubled() {
			troubles = append(troubles, Trouble{feed, r.cause + string(feed.State) + cmp.Or(string(feed.Reason), feed.Detail), since})
		}
	}
	slices.SortStableFunc(troubles, func(a, b Trouble) int { return a.Since.Compare(b.Since) })
	return troubles
}
