package rtmp

import (
	"bufio"
	"encoding/binary"
	"io"

	"github.com/bluenviron/gortmplib/pkg/message"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ingest/feed"
)

const (
	plainVersion   = 3
	handshakeBytes = 1 + 2*1536 // C0, C1 and C2

	// A chunk's first byte has its format in the top two bits. Ids 0 and 1 announce longer ones, which the library lacks.
	firstChunkStream, chunkStreams = 2, 64
	extendedTimestamp              = 0xffffff
	defaultChunkBytes              = 128

	// minChunkBytes keeps the library's bookkeeping for each chunk smaller than the chunk.
	minChunkBytes = 32
	// maxControlBytes bounds a message that is not audio or video, and all that a caller sends before it is accepted.
	maxControlBytes = 64 << 10
	// maxOpenBytes bounds the unfinished messages of all chunk streams together.
	maxOpenBytes = 2 * feed.MaxFrameBytes

	// startBytes holds a tag header and an audio sequence header.
	startBytes = 64

	readBufferBytes = 32 << 10
)

// headerBytes is the size of a chunk's header in each of the four formats, without an extended timestamp.
var headerBytes = [4]int{12, 8, 4, 1}

// guard stands between a connection and the RTMP library, and passes the bytes on unchanged. The library allocates
// whatever chunk headers announce, up to 10 MB on each of 62 chunk streams, so the guard checks each header first.
// A Read never goes past the end of a chunk. The guard therefore also knows which message the library has read last.
type guard struct {
	in       *bufio.Reader
	meter    feed.Meter
	accepted bool  // the caller has shown a good token
	err      error // what has ended the input

	passed     int // bytes since the connection began
	left       int // bytes of the handshake or of the current chunk that have yet to be passed on
	chunkBytes int
	openBytes  int
	streams    [chunkStreams]chunkStream
	latest     *chunkStream
}

// chunkStream is what a chunk's header may leave out, since the one before with the same id has said it.
type chunkStream struct {
	kind         message.Type
	start        []byte // of the latest message: as much as its first chunk has, up to startBytes
	length, left int    // of the latest message
	extended     bool   // its chunks have an extended timestamp
}

func newGuard(conn io.Reader) *guard {
	return &guard{in: bufio.NewReaderSize(conn, readBufferBytes), meter: feed.NewMeter(), chunkBytes: defaultChunkBytes, latest: new(chunkStream)}
}

func (g *guard) Read(p []byte) (n int, err error) {
	switch {
	case g.err != nil || g.left > 0:
	case g.passed == 0:
		g.err = g.checkVersion()
	default:
		g.err = g.checkChunk()
	}
	if g.err != nil {
		return 0, g.err
	}
	n, g.err = g.in.Read(p[:min(len(p), g.left)])
	g.left, g.passed = g.left-n, g.passed+n
	return n, g.err
}

func (g *guard) checkVersion() error {
	const tlsHandshake = 22
	switch version, err := g.in.Peek(1); {
	case err != nil:
		return err
	case version[0] == tlsHandshake:
		return malformed("the caller speaks TLS, and this port takes rtmp://, not rtmps://")
	case version[0] != plainVersion:
		return malformed("the caller does not speak RTMP")
	}
	g.left = handshakeBytes
	return nil
}

// checkChunk looks at the next chunk's header, and lets that chunk pass if it is within the limits.
func (g *guard) checkChunk() error {
	s, size, err := g.readHeader()
	if err != nil {
		return err
	}
	begins := s.left == 0
	if begins {
		s.left, g.openBytes = s.length, g.openBytes+s.length
	}
	body := min(s.left, g.chunkBytes)
	g.latest, g.left = s, size+body
	switch isMedia := s.kind == message.TypeAudio || s.kind == message.TypeVideo; {
	case !g.accepted && g.passed+size+s.left > maxControlBytes:
		return signal.Refuse(signal.TooLarge, "the caller sends over %d kB before it asks to publish", maxControlBytes>>10)
	case !isMedia && s.length > maxControlBytes:
		return signal.Refuse(signal.TooLarge, "an RTMP message that is neither audio nor video is over %d kB", maxControlBytes>>10)
	case s.length > feed.MaxFrameBytes || g.openBytes > maxOpenBytes:
		return feed.ErrFrameTooLarge
	}
	if s.left -= body; s.left == 0 {
		g.openBytes -= s.length
	}
	if begins {
		start, err := g.in.Peek(size + min(body, startBytes))
		if err != nil {
			return err
		}
		if err := g.begin(s, start[size:]); err != nil {
			return err
		}
	}
	return g.meter.Add(g.left)
}

// readHeader brings the next chunk's stream up to date, and returns it with the header's size. It consumes nothing.
func (g *guard) readHeader() (s *chunkStream, size int, err error) {
	header, err := g.in.Peek(1)
	if err != nil {
		return nil, 0, err
	}
	format, id := header[0]/chunkStreams, header[0]%chunkStreams
	s, size = &g.streams[id], headerBytes[format]
	switch {
	case id < firstChunkStream:
		return nil, 0, malformed("the gateway takes no RTMP chunk stream ids over %d", chunkStreams-1)
	case format > 0 && s.kind == 0, format < 3 && s.left > 0:
		return nil, 0, malformed("an RTMP chunk does not follow from the one before it")
	}
	if header, err = g.in.Peek(size); err != nil {
		return nil, 0, err
	}
	if format < 2 {
		s.length, s.kind = uint24(header[4:]), message.Type(header[7])
	}
	if format < 3 {
		s.extended = uint24(header[1:]) == extendedTimestamp
	}
	if s.extended {
		size += 4
	}
	return s, size, nil
}

// begin takes the start of a message, and follows the two kinds that change how later chunks are read.
func (g *guard) begin(s *chunkStream, start []byte) error {
	s.start = append(s.start[:0], start...)
	if len(start) < 4 {
		return nil
	}
	switch value := binary.BigEndian.Uint32(start); {
	case s.kind == message.TypeSetChunkSize && value < minChunkBytes:
		return malformed("RTMP chunks of %d bytes are too small: use %d or more", value, minChunkBytes)
	case s.kind == message.TypeSetChunkSize:
		g.chunkBytes = int(min(value, feed.MaxFrameBytes))
	case s.kind == message.TypeAbortMessage && value < chunkStreams && g.streams[value].left > 0:
		aborted := &g.streams[value]
		g.openBytes, aborted.length, aborted.left = g.openBytes-aborted.length, 0, 0
	}
	return nil
}

// dispensable reports whether the stream's latest message is whole, and the feed is as good without it.
// The library fails on many such messages, such as AMF3 data, colour metadata, and the empty sequence header that ffmpeg sends while it lacks the real one.
func (s *chunkStream) dispensable() bool {
	const enhancedTypeMask, enhancedStart, enhancedMetadata, tagHeaderBytes = 0x8f, 0x80, 0x84, 5
	switch s.kind {
	case message.TypeDataAMF0, message.TypeDataAMF3, message.TypeCommandAMF0, message.TypeCommandAMF3, message.TypeUserControl:
		return s.left == 0
	case message.TypeVideo:
		if len(s.start) == 0 {
			return true
		}
		if s.start[0]&enhancedStart == 0 {
			return legacyVideo[s.start[0]&0xf] != "" && s.length <= tagHeaderBytes
		}
		kind := s.start[0] & enhancedTypeMask
		return s.left == 0 && kind == enhancedMetadata || kind == enhancedStart && s.length == tagHeaderBytes
	case message.TypeAudio:
		return s.length <= 2 // only a tag header
	}
	return false
}

// An audio tag header has these sizes. That of one of several tracks ends with its FourCC and its number.
const legacyAudioBytes, enhancedAudioBytes, multitrackAudioBytes = 2, 5, 7

// audioStart splits the start of the latest message, if that is audio.
func (s *chunkStream) audioStart() (header, payload []byte) {
	const enhancedAudio, multitrack = 0x90, 0x95
	if s.kind != message.TypeAudio || len(s.start) == 0 {
		return nil, nil
	}
	size := legacyAudioBytes
	if s.start[0] == multitrack {
		size = multitrackAudioBytes
	} else if s.start[0]&0xf0 == enhancedAudio {
		size = enhancedAudioBytes
	}
	size = min(size, len(s.start))
	return s.start[:size], s.start[size:]
}

func uint24(b []byte) int { return int(b[0])<<16 | int(b[1])<<8 | int(b[2]) }

func malformed(format string, args ...any) error {
	return signal.Refuse(signal.BadRequest, format, args...)
}
