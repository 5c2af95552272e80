package origin

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/catalog"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/timed"
)

const (
	// A stream takes messagesPerSecond, after a burst of messageBurst. That many also wait for its next frame.
	messagesPerSecond, messageBurst = 10, 20
	// messageLife is how long a stream's latest message outlasts its last sender here: through a reconnect, but not until the next match.
	messageLife = time.Minute
	// maxMessageLogs is more than a fleet has streams. Beyond it, only streams with a sender here get a log.
	maxMessageLogs = catalog.MaxStreams + MaxSenders
)

// messageLog holds a stream's recent timed messages. Its senders' shards read recent; all else belongs to the origin's lock.
type messageLog struct {
	recent    atomic.Pointer[[]timed.Message] // oldest first; a list never changes
	posts     *rate.Limiter
	senders   int
	idleSince mono.Time // when the last sender left, or the last message came
}

// load returns nothing from a nil log.
func (l *messageLog) load() []timed.Message {
	if l == nil || l.recent.Load() == nil {
		return nil
	}
	return *l.recent.Load()
}

func (l *messageLog) latest() timed.Message {
	if recent := l.load(); len(recent) > 0 {
		return recent[len(recent)-1]
	}
	return timed.Message{}
}

// add ignores a message that a later one has overtaken.
func (l *messageLog) add(message timed.Message) {
	if recent := l.load(); message.Serial > l.latest().Serial {
		l.recent.Store(new(append(slices.Clone(recent[max(len(recent)-messageBurst+1, 0):]), message)))
	}
}

func (l *messageLog) leave(now mono.Time) { l.senders, l.idleSince = l.senders-1, now }

// messageLogs has a log for each stream that has, or has lately had, a sender or a message here.
type messageLogs map[media.StreamID]*messageLog

// find returns nil for any other stream.
func (logs messageLogs) find(now mono.Time, stream media.StreamID) *messageLog {
	maps.DeleteFunc(logs, func(_ media.StreamID, l *messageLog) bool {
		return l.senders == 0 && now.Sub(l.idleSince) > messageLife
	})
	return logs[stream]
}

// open returns a stream's log, which it begins if need be, and keeps that for another messageLife at least.
func (logs messageLogs) open(now mono.Time, stream media.StreamID) *messageLog {
	if logs.find(now, stream) == nil {
		logs[stream] = &messageLog{posts: rate.NewLimiter(messagesPerSecond, messageBurst)}
	}
	logs[stream].idleSince = now
	return logs[stream]
}

// join returns the log for a new sender, which brings the latest message that the other origins have.
func (logs messageLogs) join(now mono.Time, request signal.PublishRequest) *messageLog {
	log := logs.open(now, request.Stream)
	log.senders++
	log.add(request.Message)
	return log
}

// LatestMessage returns a stream's latest timed message, or the zero one.
func (o *Origin) LatestMessage(stream media.StreamID) timed.Message {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.messages.find(mono.Now(), stream).latest()
}

// PostMessage has the stream's senders here carry a message. It reports whether one of them is on air, so that viewers get it.
// An origin without a sender keeps the message too, in case the sender fails over to it.
func (o *Origin) PostMessage(stream media.StreamID, message timed.Message) (onAir bool, err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.messages) >= maxMessageLogs && o.messages.find(mono.Now(), stream) == nil {
		return false, nil
	}
	log := o.messages.open(mono.Now(), stream)
	for s := range o.sessions {
		if s.stream != stream || !s.onAir.Load() {
			continue
		}
		if onAir = true; !s.sendsH264.Load() {
			return false, signal.Refuse(signal.UnsupportedCodec, "messages travel in H.264 video, and %s has none", stream.Stream)
		}
	}
	if !log.posts.Allow() {
		return false, signal.Refuse(signal.RateLimited, "a stream takes %d messages a second", messagesPerSecond)
	}
	log.add(message)
	return onAir, nil
}
