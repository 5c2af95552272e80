package origin

import (
	"slices"
	"sync/atomic"

	"golang.org/x/time/rate"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/catalog"
	"spillway.example/spillway/internal/cascade/election"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec"
	"spillway.example/spillway/internal/media/timed"
)

// The origin whose sender is on air owns a stream's timed messages: it alone takes, refuses and numbers them.
// Every other origin keeps a copy, in case a sender there is next.

const (
	// A stream takes messagesPerSecond, after a burst of messageBurst.
	messagesPerSecond, messageBurst = 10, 20
	// maxMessageLogs is more than a fleet has streams.
	maxMessageLogs = catalog.MaxStreams + MaxSenders
)

// carrier puts a stream's timed messages into one sender's frames. The writer belongs to the sender's shard.
type carrier struct {
	stream        *timed.Stream
	posts         *rate.Limiter
	writer        timed.Writer
	carried, sent atomic.Uint64 // as the writer has last given them
	ordered       atomic.Bool   // a message has been taken since the sender went on air
}

// join gives a new sender its messages. The sender brings the latest that the other origins have.
func (c *carrier) join(stream *timed.Stream, latest timed.Message) {
	stream.Add(timed.Entry{Message: latest})
	c.stream, c.posts, c.writer = stream, rate.NewLimiter(messagesPerSecond, messageBurst), timed.NewWriter(stream.Log().Latest())
	c.carried.Store(c.writer.Carried())
}

// write puts messages into a frame.
func (c *carrier) write(now mono.Time, frame *media.Frame) {
	if carrier := codec.CarrierOf(frame.Codec); carrier != nil {
		c.writer.Write(now, frame, carrier, c.stream.Log())
	}
	c.carried.Store(c.writer.Carried())
}

// follow notes how far the frames have got.
func (c *carrier) follow(orders *election.Orders) {
	onAir := orders.State == signal.OnAir
	if !onAir {
		c.writer.Trail = orders.Trail
		c.ordered.Store(false)
	}
	c.sent.Store(c.writer.Sent(orders.Taken))
	if serial := c.writer.Delivered(onAir, orders.Taken); serial != 0 {
		c.stream.NoteDelivered(serial)
	}
}

// Messages returns the origin's timed messages. Other nodes' copies go in by MergeMessages.
func (o *Origin) Messages() *timed.Store { return &o.messages }

// senderOnAir returns nil if no sender of the stream is on air here, and reports whether any is connected.
func (o *Origin) senderOnAir(stream media.StreamID) (newest *sender, connected bool) {
	for s := range o.sessions {
		if s.stream != stream {
			continue
		}
		if connected = true; s.onAir.Load() && (newest == nil || s.number > newest.number) {
			newest = s
		}
	}
	return newest, connected
}

// MessageState returns a stream's latest timed message, and whether this origin is the one to take the next.
func (o *Origin) MessageState(stream media.StreamID) timed.State {
	o.mu.Lock()
	defer o.mu.Unlock()
	now, log := mono.Now(), o.messages.Log(stream)
	s, connected := o.senderOnAir(stream)
	state := timed.State{Message: log.Latest(), Recent: log.Owed().Export(now), Clock: now, OnAir: s != nil, Waiting: connected && s == nil}
	if s != nil {
		state.Sent, state.First = s.messages.sent.Load(), !s.messages.ordered.Load()
	}
	return state
}

// OrderMessage puts a message after all that the stream has had, for the next frame of the sender on air. It returns a copy
// for the other origins, which ends with that message. Errors are *signal.Refusal, and a refused message is not kept.
// A repeat of a post that was taken keeps that one's place.
func (o *Origin) OrderMessage(post timed.Post) (timed.Copy, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	now := mono.Now()
	s, _ := o.senderOnAir(post.Stream)
	switch {
	case now > post.By:
		return timed.Copy{}, signal.Refuse(signal.Unavailable, "the message took too long to reach the origin")
	case s == nil:
		return timed.Copy{}, signal.Refuse(signal.Unavailable, "the sender of %s has just left the air", post.Stream.Stream)
	}
	copyOf := func(log timed.Log) timed.Copy {
		return timed.Copy{Stream: post.Stream, Sending: true, Messages: log.After(min(post.Copied, log.Latest().Serial-1)).Owed().Export(now)}
	}
	o.messages.Merge(timed.Copy{Stream: post.Stream, Messages: post.Earlier}, true)
	c := &s.messages
	log := c.stream.Log()
	switch repeated := log.UpToRepeatOf(post.Message); {
	case repeated != nil:
		return copyOf(repeated), nil
	case !s.takesMessages.Load():
		return timed.Copy{}, signal.Refuse(signal.UnsupportedCodec, "messages travel in H.264, H.265 or AV1 video, and %s has none", post.Stream.Stream)
	case len(log.Owed().After(c.carried.Load())) >= timed.MaxWaiting:
		return timed.Copy{}, signal.Refuse(signal.RateLimited, "%d messages are waiting for the stream's next frame", timed.MaxWaiting)
	case len(log.Owed().After(c.sent.Load())) >= timed.MaxUnsent:
		return timed.Copy{}, signal.Refuse(signal.RateLimited, "%d messages have yet to leave the stream's origin", timed.MaxUnsent)
	case !c.posts.Allow():
		return timed.Copy{}, signal.Refuse(signal.RateLimited, "a stream takes %d messages a second", messagesPerSecond)
	}
	post.Message.Serial = max(post.Message.Serial, log.Latest().Serial+1)
	c.stream.Add(timed.Entry{Message: post.Message, At: now})
	c.ordered.Store(true)
	return copyOf(c.stream.Log()), nil
}

// MergeMessages takes another node's copy, as timed.Store.Merge does.
func (o *Origin) MergeMessages(theirs timed.Copy) (latest uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	// Most copies only repeat what the origin knows, and those need no search among the senders.
	isNews := func(entry timed.Entry) bool { return !entry.Delivered && entry.Serial <= theirs.Delivered }
	var s *sender
	if len(theirs.Messages) > 0 || slices.ContainsFunc(o.messages.Log(theirs.Stream), isNews) {
		s, _ = o.senderOnAir(theirs.Stream)
	}
	return o.messages.Merge(theirs, s != nil)
}
