package client

import (
	"sync"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec"
	"spillway.example/spillway/internal/media/timed"
)

// SEI is a message that an encoder has put in an H.264 or H.265 picture, or the like of one in AV1.
type SEI struct {
	// Type is the payload type: 4 for registered user data such as captions, 5 for unregistered user data, and so on.
	Type int
	// Payload has no emulation prevention bytes.
	Payload []byte
}

// SEI returns the messages that the sender has put in this frame.
func (f Frame) SEI() (messages []SEI) {
	for kind, payload := range f.allSEI {
		if !timed.IsSEI(kind, payload) {
			messages = append(messages, SEI{kind, payload})
		}
	}
	return messages
}

func (f Frame) allSEI(yield func(kind int, payload []byte) bool) {
	if carrier := codec.CarrierOf(media.CodecNamed(f.Codec)); carrier != nil {
		carrier.SEI(f.Data)(yield)
	}
}

// messageFilter lets each timed message through once.
type messageFilter struct {
	mu      sync.Mutex
	readers map[string]timed.Reader // by stream
}

func (m *messageFilter) newIn(frame Frame) []string {
	if frame.Audio() {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	reader := m.readers[frame.Stream]
	texts := reader.Read(frame.allSEI)
	m.readers[frame.Stream] = reader
	return texts
}
