package frontdoor

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"net/http"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/intake"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/timed"
)

const (
	latestMessageCall rpc.Method[media.StreamID, timed.State] = "latest-message"
	orderMessageCall  rpc.Method[timed.Post, timed.Copy]      = "order-message"
	postMessageCall   rpc.Method[messageRequest, bool]        = "post-message"
)

// postLife is how long after it reached the door's machine a post may be taken. It is less than a balancer
// waits before it repeats the post at another door, after which the back end goes on to newer ones.
const postLife = 2500 * time.Millisecond

// previousPostWait is how long a door of the previous release waits for an origin. Its posts have no deadline, but their numbers are times of day.
const previousPostWait = 2 * time.Second

// sentPoll is how often a door asks whether a message has left its origin.
const sentPoll = 40 * time.Millisecond

// messageRequest gives an origin a message that has its number. The previous release knows nothing of Copy:
// its doors number a message themselves and send it to every origin, and its origins reply whether they are on air.
type messageRequest struct {
	Stream  media.StreamID
	Message timed.Message
	Copy    *timed.Copy
}

// MessageKeeper is what a session service needs of an origin for timed messages.
type MessageKeeper interface {
	MessageState(media.StreamID) timed.State
	OrderMessage(timed.Post) (timed.Copy, error)
	MergeMessages(timed.Copy) (latest uint64)
	MessageOvertaken(media.StreamID, timed.Message) bool
}

func serveMessages(calls *rpc.Endpoint, origin MessageKeeper) {
	latestMessageCall.Handle(calls, func(_ context.Context, stream media.StreamID) (timed.State, error) {
		return origin.MessageState(stream), nil
	})
	orderMessageCall.Handle(calls, func(_ context.Context, post timed.Post) (timed.Copy, error) { return origin.OrderMessage(post) })
	postMessageCall.Handle(calls, func(_ context.Context, r messageRequest) (onAir bool, _ error) {
		r.Message.Key = cmp.Or(r.Message.Key, r.Message.Serial) // another origin's copy of it may come first
		switch {
		case r.Copy != nil:
			if origin.MergeMessages(*r.Copy); origin.MessageOvertaken(r.Stream, r.Message) {
				return false, signal.Refuse(signal.Unavailable, "another sender took over %s during the post", r.Stream.Stream)
			}
		case origin.MessageState(r.Stream).Serial > r.Message.Serial+uint64(previousPostWait.Microseconds()):
			return false, signal.Refuse(signal.Unavailable, "the message took too long to reach the origin")
		case origin.MessageState(r.Stream).OnAir:
			_, err := origin.OrderMessage(timed.Post{Stream: r.Stream, Message: r.Message, By: mono.Never})
			return err == nil, err
		default:
			origin.MergeMessages(timed.CopyOf(r.Stream, r.Message))
		}
		return false, nil
	})
}

// postMessage has the origin on air number a timed message, and then copies it to the others, so that a standby has it too.
// That origin alone takes or refuses it. Origins that the copy does not reach get it from the others later.
func (d *Door) postMessage(w http.ResponseWriter, r *http.Request) error {
	stream := media.StreamID{Broadcast: r.PathValue("broadcast"), Stream: r.PathValue("stream")}
	if err := d.mayPublish(r); err != nil {
		return err
	}
	if err := checkNames(stream.Broadcast, stream.Stream); err != nil {
		return err
	}
	text, err := readBody(w, r, timed.MaxTextBytes)
	if err != nil {
		return err
	}
	if intake.Undated(r) {
		return errWaitedTooLong
	}
	came := time.Now().Add(-intake.Waited(r))
	if !utf8.ValidString(text) || strings.Contains(text, "\x00") {
		return signal.Refuse(signal.BadRequest, "a message must be text in UTF-8, with no zero byte")
	}
	post := posting{door: d, stream: stream, origins: d.presentOrigins(), deadline: came.Add(postLife)}
	post.survey(r.Context())
	taken, err := post.order(r.Context(), timed.Message{Serial: uint64(came.UnixMicro()), Text: strings.TrimPrefix(text, "\ufeff"), Key: postKey(r)})
	if err != nil {
		return err
	}
	message, others := taken.Messages[len(taken.Messages)-1].Message, len(post.origins)
	if len(post.states) <= others {
		d.config.Unspread(stream, message)
	}
	if err = post.spread(context.WithoutCancel(r.Context()), taken); post.copies < others {
		d.config.Unspread(stream, message)
	}
	if err != nil {
		return err
	}
	d.config.Posted(stream, message, post.copies+1)
	w.WriteHeader(http.StatusNoContent)
	return nil
}

// postKey returns a digest of the name that a back end or a balancer has given a post, or zero if it has none.
func postKey(r *http.Request) uint64 {
	name := r.Header.Get("Idempotency-Key")
	if name == "" {
		return 0
	}
	digest := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(digest[:]) | 1
}

// posting is one message on its way to the origins.
type posting struct {
	door     *Door
	stream   media.StreamID
	origins  []string // those that are yet to have it
	owner    string   // the one that has taken it, unless that is of the previous release
	copies   int      // how many of the others are known to have it
	deadline time.Time
	states   map[string]originState // of those that answered the survey
}

type originState struct {
	timed.State
	deadline mono.Time // the posting's, or a little earlier, by that origin's clock
}

// survey asks the origins for their states. Once it has one that may be on air, it waits only briefly for the rest.
func (p *posting) survey(ctx context.Context) {
	p.states = map[string]originState{}
	answers := askOrigins(ctx, p.door, p.origins, time.Until(p.deadline), latestMessageCall, p.stream)
	var enough <-chan time.Time
	for range p.origins {
		select {
		case <-enough:
			return
		case answer := <-answers:
			if answer.err != nil {
				continue
			}
			p.states[answer.origin] = originState{answer.reply, answer.reply.Clock.Add(time.Until(p.deadline))}
			if enough == nil && (answer.reply.OnAir || !answer.reply.Orders()) {
				enough = time.After(lastSessionWithin)
			}
		}
	}
}

// order gives the message to its owner. If two origins are on air, as in a split, every door picks the same one.
func (p *posting) order(ctx context.Context, message timed.Message) (timed.Copy, error) {
	owner, copied, mixed := "", message.Serial, false
	if len(p.states) < len(p.origins) {
		copied = 0 // a copy must leave no gap, since origins compare only their latest
	}
	for origin, state := range p.states {
		message.Serial, copied, mixed = max(message.Serial, state.Serial+1), min(copied, state.Serial), mixed || !state.Orders()
		if state.OnAir && (owner == "" || origin < owner) {
			owner = origin
		}
	}
	switch {
	case owner == "" && p.door.lineup.denies(p.stream):
		return timed.Copy{}, signal.Refuse(signal.NotLive, "nobody is sending %s", p.stream.Stream)
	case owner == "" && !mixed, ctx.Err() != nil, time.Until(p.deadline) <= 0:
		return timed.Copy{}, p.unavailable()
	case owner == "":
		return p.offerToPreviousRelease(ctx, message)
	}
	post := timed.Post{Stream: p.stream, Message: message, By: p.states[owner].deadline, Earlier: p.lackedBy(owner), Copied: copied}
	answer := <-askOrigins(ctx, p.door, []string{owner}, time.Until(p.deadline), orderMessageCall, post)
	if answer.err != nil && !signal.IsRefusal(answer.err) {
		return timed.Copy{}, p.unavailable()
	}
	p.owner = owner
	p.takenBy(owner)
	return answer.reply, answer.err
}

// lackedBy returns the messages that other origins have after the latest of this one, in order.
func (p *posting) lackedBy(origin string) (messages []timed.Aged) {
	for _, state := range p.states {
		messages = append(messages, state.Recent...)
	}
	slices.SortFunc(messages, func(a, b timed.Aged) int { return cmp.Compare(a.Message.Serial, b.Message.Serial) })
	return slices.DeleteFunc(messages, func(a timed.Aged) bool { return a.Message.Serial <= p.states[origin].Serial })
}

// offerToPreviousRelease posts to the origins that may be of that release, which do not say beforehand whether they are on air.
func (p *posting) offerToPreviousRelease(ctx context.Context, message timed.Message) (timed.Copy, error) {
	origins := slices.DeleteFunc(slices.Clone(p.origins), func(origin string) bool { return p.states[origin].Orders() })
	answers := askOrigins(context.WithoutCancel(ctx), p.door, origins, time.Until(p.deadline), postMessageCall, messageRequest{Stream: p.stream, Message: message})
	refusal := p.unavailable()
	for range origins {
		if answer := <-answers; answer.reply {
			p.takenBy(origins...)
			return timed.CopyOf(p.stream, message), nil
		} else if signal.IsRefusal(answer.err) {
			refusal = answer.err
		}
	}
	return timed.Copy{}, refusal
}

func (p *posting) takenBy(origins ...string) {
	p.origins = slices.DeleteFunc(p.origins, func(origin string) bool { return slices.Contains(origins, origin) })
}

// spread copies what the owner has taken to the other origins, and waits for those that answered the survey.
// It fails if one of them has gone on air meanwhile, and has taken a later message.
// An origin that lacks the message may be about to take over, so it then counts only once it is on its way to viewers.
func (p *posting) spread(ctx context.Context, taken timed.Copy) error {
	request := messageRequest{p.stream, taken.Messages[len(taken.Messages)-1].Message, &taken}
	answers := askOrigins(ctx, p.door, p.origins, postLife, postMessageCall, request)
	awaited := func(origin string) bool { _, answered := p.states[origin]; return answered }
	missed := p.door.config.MayLackMembers()
	for late := time.After(time.Until(p.deadline) - lastSessionWithin); slices.ContainsFunc(p.origins, awaited); {
		select {
		case answer := <-answers:
			if signal.IsRefusal(answer.err) && signal.AsRefusal(answer.err).Reason == signal.Unavailable {
				return answer.err
			}
			if missed = missed || answer.err != nil; answer.err == nil {
				p.copies++
			}
			p.takenBy(answer.origin)
		case <-late:
			clear(p.states)
		}
	}
	if p.owner != "" && (missed || len(p.origins) > 0) {
		return p.awaitSending(ctx, request.Message.Serial)
	}
	return nil
}

// awaitSending waits until the owner's frames have taken a message into the tree.
func (p *posting) awaitSending(ctx context.Context, serial uint64) error {
	for ; time.Until(p.deadline) > 0; time.Sleep(sentPoll) {
		answer := <-askOrigins(ctx, p.door, []string{p.owner}, time.Until(p.deadline), latestMessageCall, p.stream)
		if answer.reply.Sent >= serial {
			return nil
		} else if !answer.reply.OnAir {
			break
		}
	}
	return signal.Refuse(signal.Unavailable, "the message is not known to have reached viewers, nor every origin that may take over %s", p.stream.Stream)
}

func (p *posting) unavailable() error {
	return signal.Refuse(signal.Unavailable, "no origin that has %s on air answered within %v of the post", p.stream.Stream, postLife)
}
