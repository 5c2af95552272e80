package link

import (
	"bytes"
	"io"
	"math/rand/v2"
	"time"
)

const (
	segmentSize = 1400
	// window bounds the segments on their way.
	window = 1024
	// leastTimeout is what Linux adds to a round trip before it sends a lost segment again.
	leastTimeout = 200 * time.Millisecond
)

// Copy passes on one direction of a TCP connection, with the link's delay and loss, until either side fails or src ends.
// A lost segment comes a timeout later, and holds up those behind it.
func (s Settings) Copy(dst io.Writer, src io.Reader) {
	type segment struct {
		data []byte
		due  time.Time
	}
	segments, done := make(chan segment, window), make(chan struct{})
	defer close(done)
	go func() {
		defer close(segments)
		buffer := make([]byte, segmentSize)
		for ended := false; !ended; {
			size, err := src.Read(buffer)
			due := time.Now().Add(s.Delay)
			if ended = err != nil; rand.Float64() < float64(s.Loss) {
				due = due.Add(2*s.Delay + leastTimeout)
			}
			select {
			case segments <- segment{bytes.Clone(buffer[:size]), due}:
			case <-done:
				return
			}
		}
	}()
	for next := range segments {
		time.Sleep(time.Until(next.due))
		if _, err := dst.Write(next.data); err != nil {
			return
		}
	}
}
