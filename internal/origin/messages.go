package origin

import (
	"maps"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/catalog"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/timed"
)

// The origin whose sender is on air owns a stream's timed messages: it alone takes, refuses and numbers them.
// Every other origin keeps a copy, in case a sender there is next.

const (
	// A stream takes messagesPerSecond, after a burst of messageBurst.
	messagesPerSecond, messageBurst = 10, 20
	// maxMessageLogs is more than a fleet has streams. Beyond it, only streams with a sender here get a log.
	maxMessageLogs = catalog.MaxStreams + MaxSenders
)

// messageLog holds a stream's recent timed messages. Its senders' shards read recent; all else belongs to the origin's lock.
type messageLog struct {
	recent    atomic.Pointer[timed.Log]
	posts     *rate.Limiter
	senders   int
	idleSince mono.Time // when the stream was last known to have a sender at any origin
}

// load returns nothing from a nil log.
func (l *messageLog) load() timed.Log {
	if l == nil || l.recent.Load() == nil {
		return nil
	}
	return *l.recent.Load()
}

func (l *messageLog) add(entry timed.Entry) { l.recent.Store(new(l.load().With(entry))) }

func (l *messageLog) merge(now mono.Time, messages []timed.Aged, onAir bool) {
	for _, aged := range messages {
		l.add(timed.Entry{Message: aged.Message, At: now.Add(-aged.Age), Overtaken: onAir && aged.Message.Serial < l.load().Latest().Serial})
	}
}

func (l *messageLog) leave(now mono.Time) { l.senders, l.idleSince = l.senders-1, now }

func (l *messageLog) idle(now mono.Time) time.Duration {
	if l.senders > 0 {
		return 0
	}
	return now.Sub(l.idleSince)
}

// messageLogs has a log for each stream that has, or has lately had, a sender here or a message anywhere.
type messageLogs map[media.StreamID]*messageLog

// find returns nil for any other stream.
func (logs messageLogs) find(now mono.Time, stream media.StreamID) *messageLog {
	if l := logs[stream]; l != nil && l.idle(now) <= timed.Life {
		return l
	}
	return nil
}

// open returns a stream's log, which it begins if need be.
func (logs messageLogs) open(now mono.Time, stream media.StreamID) *messageLog {
	if logs.find(now, stream) == nil {
		logs[stream] = &messageLog{posts: rate.NewLimiter(messagesPerSecond, messageBurst)}
	}
	return logs[stream]
}

// join gives a new sender its log. The sender brings the latest message that the other origins have.
func (logs messageLogs) join(now mono.Time, s *sender, latest timed.Message) {
	s.messages = logs.open(now, s.stream)
	s.messages.senders++
	s.messages.add(timed.Entry{Message: latest})
	s.messageWriter = timed.NewWriter(s.messages.load().Latest())
	s.messagesCarried.Store(s.messageWriter.Carried())
}

// writeMessages puts messages into a frame. A keyframe that may begin a publication repeats those that the last one may have left out.
// Even a sender on air can have one: it holds its frames back for a rival, and begins anew if that one wins and then goes.
// So do the keyframes just after it, since an edge may begin its viewers at one of those.
func (s *sender) writeMessages(now mono.Time, frame *media.Frame) {
	if frame.Key && s.orders.Settled&(1<<frame.Track) == 0 {
		s.unsettledAt[frame.Track] = now
	}
	log := s.messages.load()
	s.messageWriter.Write(frame, log, len(log.OwedSince(s.unsettledAt[frame.Track], now)))
	s.messagesCarried.Store(s.messageWriter.Carried())
}

// senderOnAir returns nil if no sender of the stream is on air here.
func (o *Origin) senderOnAir(stream media.StreamID) (newest *sender) {
	for s := range o.sessions {
		if s.stream == stream && s.onAir.Load() && (newest == nil || s.number > newest.number) {
			newest = s
		}
	}
	return newest
}

// MessageState returns a stream's latest timed message, and whether this origin is the one to take the next.
func (o *Origin) MessageState(stream media.StreamID) timed.State {
	o.mu.Lock()
	defer o.mu.Unlock()
	now := mono.Now()
	log := o.messages.find(now, stream).load()
	state := timed.State{Message: log.Latest(), Recent: log.Owed(now).Export(now), Clock: now}
	if s := o.senderOnAir(stream); s != nil {
		state.OnAir, state.Sent = true, s.messagesSent.Load()
	}
	return state
}

// OrderMessage puts a message after all that the stream has had, for the next frame of the sender on air. It returns a copy
// for the other origins, which ends with that message. Errors are *signal.Refusal, and a refused message is not kept.
// A repeat of a post that was taken keeps that one's place.
func (o *Origin) OrderMessage(post timed.Post) (timed.Copy, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	now, s := mono.Now(), o.senderOnAir(post.Stream)
	switch {
	case now > post.By:
		return timed.Copy{}, signal.Refuse(signal.Unavailable, "the message took too long to reach the origin")
	case s == nil:
		return timed.Copy{}, signal.Refuse(signal.Unavailable, "the sender of %s has just left the air", post.Stream.Stream)
	}
	copyOf := func(log timed.Log) timed.Copy {
		return timed.Copy{Stream: post.Stream, Sending: true, Messages: log.After(min(post.Copied, log.Latest().Serial-1)).Owed(now).Export(now)}
	}
	s.messages.merge(now, post.Earlier, true)
	switch repeated := s.messages.load().UpToRepeatOf(post.Message); {
	case repeated != nil:
		return copyOf(repeated), nil
	case !s.sendsH264.Load():
		return timed.Copy{}, signal.Refuse(signal.UnsupportedCodec, "messages travel in H.264 video, and %s has none", post.Stream.Stream)
	case len(s.messages.load().After(s.messagesCarried.Load())) >= timed.MaxWaiting:
		return timed.Copy{}, signal.Refuse(signal.RateLimited, "%d messages are waiting for the stream's next frame", timed.MaxWaiting)
	case !s.messages.posts.Allow():
		return timed.Copy{}, signal.Refuse(signal.RateLimited, "a stream takes %d messages a second", messagesPerSecond)
	}
	post.Message.Serial = max(post.Message.Serial, s.messages.load().Latest().Serial+1)
	s.messages.add(timed.Entry{Message: post.Message, At: now})
	return copyOf(s.messages.load()), nil
}

// MergeMessages takes another origin's copy, and returns the serial number of the latest message that this one then has.
// It returns zero if this one lacks earlier messages, which it needs to know the repeat of a post.
func (o *Origin) MergeMessages(theirs timed.Copy) (latest uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	now := mono.Now()
	if o.messages.find(now, theirs.Stream) == nil && (len(theirs.Messages) == 0 || len(o.messages) >= maxMessageLogs) {
		return 0
	}
	log := o.messages.open(now, theirs.Stream)
	log.idleSince = max(log.idleSince, theirs.IdleSince(now))
	log.merge(now, theirs.Messages, len(theirs.Messages) > 0 && o.senderOnAir(theirs.Stream) != nil)
	if latest = log.load().Latest().Serial; latest >= theirs.Latest && len(log.load()) < theirs.Kept {
		return 0
	}
	return latest
}

// MessageOvertaken reports whether a message that another origin took has come too late for the frames of the sender on air here.
func (o *Origin) MessageOvertaken(stream media.StreamID, message timed.Message) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	from := o.messages.find(mono.Now(), stream).load().After(message.Serial - 1)
	return len(from) > 0 && (from[0].Overtaken || from[0].Serial != message.Serial || from[0].Text != message.Text)
}

// SharedMessages drops the logs that have expired, and returns an empty copy for each stream whose messages other origins should have.
func (o *Origin) SharedMessages() (copies []timed.Copy) {
	o.mu.Lock()
	defer o.mu.Unlock()
	now := mono.Now()
	maps.DeleteFunc(o.messages, func(_ media.StreamID, l *messageLog) bool { return l.idle(now) > timed.Life })
	for stream, log := range o.messages {
		if len(log.load()) > 0 && log.idle(now) < timed.SharedLife {
			copies = append(copies, timed.Copy{Stream: stream, Idle: log.idle(now), Sending: log.senders > 0, Kept: len(log.load()), Latest: log.load().Latest().Serial})
		}
	}
	return copies
}

// MessagesAfter returns what an origin lacks whose latest message of a stream has the given serial number.
func (o *Origin) MessagesAfter(stream media.StreamID, serial uint64) []timed.Aged {
	o.mu.Lock()
	defer o.mu.Unlock()
	now := mono.Now()
	return o.messages.find(now, stream).load().After(serial).Export(now)
}
