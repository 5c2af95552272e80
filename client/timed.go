package client

import (
	"sync"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec/h264"
	"spillway.example/spillway/internal/media/timed"
)

// SEI is a message that an encoder has put in an H.264 picture.
type SEI struct {
	// Type is the payload type: 4 for registered user data such as captions, 5 for unregistered user data, and so on.
	Type int
	// Payload has no emulation prevention bytes.
	Payload []byte
}

// SEI returns the messages that the sender has put in this frame.
func (f Frame) SEI() (messages []SEI) {
	f.eachSEI(func(kind int, payload []byte) {
		if _, ours := timed.Parse(kind, payload); !ours {
			messages = append(messages, SEI{kind, payload})
		}
	})
	return messages
}

func (f Frame) eachSEI(visit func(kind int, payload []byte)) {
	if f.Codec == media.H264.String() {
		for kind, payload := range h264.SEI(f.Data) {
			visit(kind, payload)
		}
	}
}

// messageFilter lets each timed message through once, although every keyframe repeats the latest.
// A viewer who has just joined gets only that one, even from a keyframe that repeats more.
type messageFilter struct {
	mu     sync.Mutex
	latest map[string]uint64 // serial numbers, by stream
}

func (m *messageFilter) newIn(frame Frame) (texts []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if frame.Audio() {
		return nil
	}
	latest, watching := m.latest[frame.Stream]
	frame.eachSEI(func(kind int, payload []byte) {
		if message, ours := timed.Parse(kind, payload); ours && message.Serial > latest {
			texts, latest = append(texts, message.Text), message.Serial
		}
	})
	if m.latest[frame.Stream] = latest; !watching {
		return texts[max(len(texts)-1, 0):]
	}
	return texts
}
