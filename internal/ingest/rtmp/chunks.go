package rtmp

import (
	"bufio"
	"encoding/binary"

	"github.com/bluenviron/gortmplib/pkg/message"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ingest/feed"
)

const (
	// A chunk's first byte has its format in the top two bits. Ids 0 and 1 announce longer ones, which no known encoder uses.
	firstChunkStream, chunkStreams = 2, 64
	extendedTimestamp              = 0xffffff
	defaultChunkBytes              = 128

	// minChunkBytes keeps the work for each chunk in proportion to its bytes.
	minChunkBytes = 32
	// maxControlBytes bounds a message that is not audio or video, and all that a caller sends before it is accepted.
	maxControlBytes = 64 << 10
	// maxOpenBytes bounds the unfinished messages of all chunk streams together.
	maxOpenBytes = 2 * feed.MaxFrameBytes

	typeAggregate message.Type = 22
)

// headerBytes is the size of a chunk's header in each of the four formats, without an extended timestamp.
var headerBytes = [4]int{12, 8, 4, 1}

// rawMessage is one whole RTMP message.
type rawMessage struct {
	kind      message.Type
	timestamp uint32
	streamID  uint32
	body      []byte
}

// chunkStream is what a chunk's header may leave out, since the one before with the same id has said it.
type chunkStream struct {
	rawMessage
	delta        uint32
	length, left int    // of the latest message
	extension    uint32 // the extended timestamp in its header, if it has one
	extended     bool
}

// dechunker joins a connection's chunks to messages (RTMP 5.3), and takes memory only for bytes that have come.
type dechunker struct {
	in       *bufio.Reader
	meter    feed.Meter
	accepted bool // the caller has shown a good token

	received   int // bytes since the connection began
	chunkBytes int
	openBytes  int
	streams    [chunkStreams]chunkStream
}

// next returns the next message.
func (d *dechunker) next() (rawMessage, error) {
	for {
		before := d.received
		s, err := d.readHeader()
		if err == nil {
			err = d.check(s)
		}
		if err != nil {
			return rawMessage{}, err
		}
		for due := min(s.left, d.chunkBytes); due > 0; {
			part, err := d.take(min(due, d.in.Size()))
			if err != nil {
				return rawMessage{}, err
			}
			s.body, s.left, due = append(s.body, part...), s.left-len(part), due-len(part)
		}
		if err := d.meter.Add(d.received - before); err != nil {
			return rawMessage{}, err
		}
		if s.left == 0 {
			whole := s.rawMessage
			s.body, d.openBytes = nil, d.openBytes-s.length
			return whole, d.obey(whole)
		}
	}
}

func (d *dechunker) take(count int) ([]byte, error) {
	data, err := d.in.Peek(count)
	if err != nil {
		return nil, err
	}
	_, _ = d.in.Discard(count)
	d.received += count
	return data, nil
}

// readHeader brings the next chunk's stream up to date, and returns it.
func (d *dechunker) readHeader() (*chunkStream, error) {
	header, err := d.in.Peek(1)
	if err != nil {
		return nil, err
	}
	format, id := header[0]/chunkStreams, header[0]%chunkStreams
	s := &d.streams[id]
	switch {
	case id < firstChunkStream:
		return nil, malformed("the gateway takes no RTMP chunk stream ids over %d", chunkStreams-1)
	case format > 0 && s.kind == 0, format < 3 && s.left > 0:
		return nil, malformed("an RTMP chunk does not follow from the one before it")
	}
	if header, err = d.take(headerBytes[format]); err != nil {
		return nil, err
	}
	if s.left > 0 {
		return s, d.skipRepeatedExtension(s)
	}
	if format < 1 {
		s.streamID = binary.BigEndian.Uint32(header[8:])
	}
	if format < 2 {
		s.length, s.kind = uint24(header[4:]), message.Type(header[7])
	}
	if format < 3 {
		s.delta = uint32(uint24(header[1:]))
		s.extended = s.delta == extendedTimestamp
	}
	if s.extended {
		if header, err = d.take(4); err != nil {
			return nil, err
		}
		if s.extension = binary.BigEndian.Uint32(header); format < 3 {
			s.delta = s.extension
		}
	}
	if s.timestamp += s.delta; format == 0 {
		s.timestamp, s.delta = s.delta, 0
	}
	s.left, d.openBytes = s.length, d.openBytes+s.length
	return s, nil
}

// skipRepeatedExtension passes over the extended timestamp of a message's later chunk. Some encoders leave that out, as OBS did until 2024.
func (d *dechunker) skipRepeatedExtension(s *chunkStream) error {
	if !s.extended {
		return nil
	}
	next, err := d.in.Peek(4)
	if err == nil && (binary.BigEndian.Uint32(next) == s.extension || binary.BigEndian.Uint32(next) == s.timestamp) {
		_, err = d.take(4)
	}
	return err
}

func (d *dechunker) check(s *chunkStream) error {
	switch isMedia := s.kind == message.TypeAudio || s.kind == message.TypeVideo || s.kind == typeAggregate; {
	case !d.accepted && d.received+s.left > maxControlBytes:
		return signal.Refuse(signal.TooLarge, "the caller sends over %d kB before it asks to publish", maxControlBytes>>10)
	case !isMedia && s.length > maxControlBytes:
		return errLargeControl
	case s.length > feed.MaxFrameBytes || d.openBytes > maxOpenBytes:
		return feed.ErrFrameTooLarge
	}
	return nil
}

var errLargeControl = signal.Refuse(signal.TooLarge, "an RTMP message that is neither audio nor video is over %d kB", maxControlBytes>>10)

// obey follows the two kinds of message that change how later chunks are read.
func (d *dechunker) obey(m rawMessage) error {
	if len(m.body) < 4 {
		return nil
	}
	switch value := binary.BigEndian.Uint32(m.body); {
	case m.kind == message.TypeSetChunkSize && value < minChunkBytes:
		return malformed("RTMP chunks of %d bytes are too small: use %d or more", value, minChunkBytes)
	case m.kind == message.TypeSetChunkSize:
		d.chunkBytes = int(min(value, feed.MaxFrameBytes))
	case m.kind == message.TypeAbortMessage && value < chunkStreams && d.streams[value].left > 0:
		aborted := &d.streams[value]
		d.openBytes, aborted.length, aborted.left, aborted.body = d.openBytes-aborted.length, 0, 0, nil
	}
	return nil
}

func uint24(b []byte) int { return int(b[0])<<16 | int(b[1])<<8 | int(b[2]) }
