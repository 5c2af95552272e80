package status

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"spillway.example/spillway/internal/control/signal"
)

// FeedState says what a gateway does with an encoder's feed.
type FeedState string

// The states of a feed.
const (
	FeedPassing    FeedState = "passing"    // its video goes on untouched
	FeedConverting FeedState = "converting" // its video is encoded again
	FeedImpaired   FeedState = "impaired"   // its video is smaller than it should be, or has a flaw that the gateway cannot mend
	FeedRefused    FeedState = "refused"    // the gateway has refused or ended it
	FeedLost       FeedState = "lost"       // its gateway has stopped reporting
	FeedBadToken   FeedState = "bad-token"  // a door has refused its token, so anybody may have asked
	FeedEnded      FeedState = "ended"      // its encoder has hung up, or its gateway was stopped. No view lists it
)

// Runs reports whether the gateway takes the feed now.
func (s FeedState) Runs() bool { return s == FeedPassing || s == FeedConverting || s == FeedImpaired }

// Troubled reports whether an operator must act.
func (s FeedState) Troubled() bool { return s == FeedImpaired || s == FeedRefused || s == FeedLost }

// FeedReport is what a gateway says of one encoder's connection.
type FeedReport struct {
	Gateway  string        `json:"gateway"` // its host's name, and its first port
	Encoder  string        `json:"encoder"` // the address that it calls from
	Priority int           `json:"priority"`
	State    FeedState     `json:"state"`
	Reason   signal.Reason `json:"reason,omitempty"` // of a refusal
	Detail   string        `json:"detail,omitempty"` // why it is converted, or what to change
	Bitrate  int           `json:"bitrate"`          // bit/s
	Losses   int           `json:"losses"`           // gaps that were not repaired
}

// Feed is an encoder's connection to a gateway, as the fleet knows it.
type Feed struct {
	Broadcast string `json:"broadcast"`
	Stream    string `json:"stream"`
	Holder    string `json:"holder"`
	FeedReport
	Times int       `json:"times"` // that it has been refused in a row
	Began time.Time `json:"began"` // when the latest connection was first reported
	Heard time.Time `json:"heard"` // and when last
}

// sameCause reports whether two records are of one gateway's feed, and both of a refusal or neither.
func (f Feed) sameCause(other Feed) bool {
	return f.Gateway == other.Gateway && f.Priority == other.Priority && (f.State == FeedRefused) == (other.State == FeedRefused) && (f.State == FeedBadToken) == (other.State == FeedBadToken)
}

// Outdates reports whether a record leaves nothing of another worth saying. It is the same feed's and newer, or shows that the encoder is back.
func (f Feed) Outdates(other Feed) bool {
	if f.Broadcast != other.Broadcast || f.Stream != other.Stream {
		return false
	}
	back := !other.State.Runs() && f.State.Runs() && f.Began.After(other.Heard) && (other.State == FeedBadToken || f.Priority == other.Priority)
	return back || f.sameCause(other) && f.Heard.After(other.Heard)
}

// takeFeeds moves the nodes' records into one list, in which each feed stands once.
func takeFeeds(nodes []Node) []Feed {
	byStream, feeds := map[[2]string][]Feed{}, []Feed{}
	for i := range nodes {
		for _, feed := range nodes[i].Feeds {
			stream := [2]string{feed.Broadcast, feed.Stream}
			if !slices.ContainsFunc(byStream[stream], func(f Feed) bool { return f.sameCause(feed) && f.Heard.Equal(feed.Heard) }) {
				byStream[stream] = append(byStream[stream], feed)
			}
		}
		nodes[i].Feeds = nil
	}
	for _, all := range byStream {
		for _, feed := range all {
			if feed.State != FeedEnded && !slices.ContainsFunc(all, func(f Feed) bool { return f.Outdates(feed) }) {
				feeds = append(feeds, feed)
			}
		}
	}
	slices.SortFunc(feeds, func(a, b Feed) int {
		return cmp.Or(cmp.Compare(a.Gateway, b.Gateway), cmp.Compare(a.name(), b.name()), cmp.Compare(b.Priority, a.Priority), cmp.Compare(a.State, b.State))
	})
	return feeds
}

func (f Feed) name() string { return f.Broadcast + "/" + f.Stream }

func (f Feed) urgency() float64 {
	if f.State.Troubled() {
		return 1
	}
	return 0
}

func (f Feed) writeRow(w io.Writer) {
	state, bitrate := string(f.State), "-"
	if f.Times > 1 {
		state += fmt.Sprintf(", %d times", f.Times)
	}
	if f.State.Runs() {
		bitrate = fmt.Sprintf("%d kbit/s", f.Bitrate/1000)
	}
	fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%d\t%s\n", f.Gateway, f.name(), cmp.Or(f.Encoder, "-"), state, bitrate, f.Losses, cmp.Or(f.Detail, "-"))
}
