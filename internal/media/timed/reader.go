package timed

import "iter"

// Reader finds the messages that are new to a viewer in one stream's frames. The zero Reader has had no frame.
type Reader struct {
	watching bool
	latest   uint64
	keyed    Log // the last messages that had keys
}

// Read takes a frame's SEI messages, and returns the texts to show. Keyframes repeat messages, and an origin
// that never heard of a post gives its repeat a new number. A viewer who has just joined gets only the last.
func (r *Reader) Read(sei iter.Seq2[int, []byte]) (texts []string) {
	var messages []Message
	for kind, payload := range sei {
		if message, ours := Parse(kind, payload); ours {
			messages = append(messages, message)
		} else if key, ours := parseKey(kind, payload); ours && len(messages) > 0 {
			messages[len(messages)-1].Key = key
		}
	}
	for _, message := range messages {
		if message.Serial <= r.latest {
			continue
		}
		// A serial number is about the time of its post, in microseconds. After Life a key may be another match's.
		recent := r.keyed.After(message.Serial - min(message.Serial, uint64(Life.Microseconds())))
		if r.latest = message.Serial; recent.UpToRepeatOf(message) == nil {
			texts = append(texts, message.Text)
		}
		if message.Key != 0 {
			r.keyed = r.keyed.With(Entry{Message: message, Delivered: true})
		}
	}
	if !r.watching {
		r.watching, texts = true, texts[max(len(texts)-1, 0):]
	}
	return texts
}
