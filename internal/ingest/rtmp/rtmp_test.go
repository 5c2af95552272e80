package rtmp

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/message"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/ingest/feed"
)

const secret = "the-secret-token"

var (
	hello     = append([]byte{plainVersion}, make([]byte, handshakeBytes-1)...)
	avcHeader = []byte{0x17, 0, 0, 0, 0, 1, 66, 0, 30, 0xff, 0xe1, 0, 4, 0x67, 66, 0, 30, 1, 0, 2, 0x68, 0xce}
	keyframe  = []byte{0x17, 1, 0, 0, 0, 0, 0, 0, 2, 0x65, 0x88}
	delta     = []byte{0x27, 1, 0, 0, 0, 0, 0, 0, 2, 0x41, 0x9a}
	aacHeader = []byte{0xaf, 0, 0x11, 0x90}
	aacFrame  = []byte{0xaf, 1, 0x21}
)

// header returns the header of a message's first chunk.
func header(id byte, kind message.Type, ms uint32, length int) []byte {
	b := binary.BigEndian.AppendUint32(nil, uint32(id)<<24|min(ms, extendedTimestamp))
	b = append(binary.BigEndian.AppendUint32(b, uint32(length)<<8|uint32(kind)), 0, 0, 0, 0)
	if ms >= extendedTimestamp {
		b = binary.BigEndian.AppendUint32(b, ms)
	}
	return b
}

// send returns a message in chunks of the default size.
func send(kind message.Type, ms uint32, body []byte) []byte {
	const id = 2
	out := header(id, kind, ms, len(body))
	extension := bytes.Clone(out[headerBytes[0]:])
	return append(out, bytes.Join(slices.Collect(slices.Chunk(body, defaultChunkBytes)), append([]byte{0xc0 | id}, extension...))...)
}

func command(values ...any) []byte {
	return send(message.TypeCommandAMF0, 0, testkit.Must(amf0.Data(values).Marshal()))
}

func chunkSize(size uint32) []byte {
	return send(message.TypeSetChunkSize, 0, binary.BigEndian.AppendUint32(nil, size))
}

func request(verb, server, key string) []byte {
	return slices.Concat(hello, command("connect", 1.0, amf0.Object{{Key: "app", Value: "cup"}, {Key: "tcUrl", Value: server}}), command(verb, 2.0, nil, key))
}

var opening = request("publish", "rtmp://host/cup", "game?token="+secret)

// script is a connection whose peer has said all that it will.
type script struct {
	net.Conn
	in io.Reader
}

func (s script) Read(p []byte) (int, error) { return s.in.Read(p) }
func (script) Write(p []byte) (int, error)  { return len(p), nil }
func (script) Close() error                 { return nil }
func (script) SetDeadline(time.Time) error  { return nil }

// play returns a caller's packets, its tracks as of the first, and the error that ends it.
func play(input []byte) (tracks []feed.Track, packets []feed.Packet, err error) {
	call, err := Answer(context.Background(), script{in: bytes.NewReader(input)})
	if err != nil {
		return nil, nil, err
	}
	source := testkit.Must(call.Accept())
	for {
		packet, err := source.Read()
		if err != nil {
			return tracks, packets, err
		}
		if packets = append(packets, packet); tracks == nil {
			tracks = source.Tracks()
		}
	}
}

func allocated(run func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

const late = extendedTimestamp + 1

var ordinary = slices.Concat(
	send(message.TypeDataAMF3, 0, []byte{0, 17, 1}),
	send(message.TypeDataAMF0, 0, []byte{11, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0}), // a date
	send(message.TypeVideo, 0, []byte("\x90av01")),
	send(message.TypeVideo, 0, avcHeader),
	send(message.TypeVideo, 0, []byte("\xd4avc1\x05")), // colour metadata
	send(message.TypeVideo, late, keyframe),
	send(message.TypeAudio, 0, nil),
	send(message.TypeAudio, 0, aacHeader),
	send(message.TypeAudio, late+10, slices.Concat(aacFrame, make([]byte, 300))),
	send(message.TypeVideo, late+33, delta))

func TestFramesStandAloneAndOddMessagesAreSkipped(t *testing.T) {
	tracks, packets, err := play(slices.Concat(opening, ordinary))
	if want := []feed.Track{{Video: true, Codec: feed.H264}, {ID: firstAudioID, Codec: feed.AAC}}; !slices.Equal(tracks, want) || len(packets) != 3 || !errors.Is(err, io.EOF) {
		t.Fatalf("%d packets came on %+v, and then %v", len(packets), tracks, err)
	}
	for i, want := range []struct {
		ms    time.Duration
		start string
	}{
		{late, "\x00\x00\x00\x01\x67\x42\x00\x1e\x00\x00\x00\x01\x68\xce\x00\x00\x00\x01\x65\x88"},
		{late + 10, "\xff\xf1\x4c\x80"},
		{late + 33, "\x00\x00\x00\x01\x41\x9a"},
	} {
		if p := packets[i]; p.PTS != want.ms*time.Millisecond || !bytes.HasPrefix(p.Data, []byte(want.start)) {
			t.Errorf("packet %d is % .30x at %v", i, p.Data, p.PTS)
		}
	}
}

func TestVideoAloneWaitsForAudioOnlyBriefly(t *testing.T) {
	metadata := send(message.TypeDataAMF0, 0, testkit.Must(amf0.Data{"@setDataFrame", "onMetaData", amf0.ECMAArray{{Key: "videocodecid", Value: 7.0}}}.Marshal()))
	first := slices.Concat(send(message.TypeVideo, 0, avcHeader), send(message.TypeVideo, 0, keyframe))
	for want, input := range [][]byte{first, slices.Concat(metadata, first), slices.Concat(first, send(message.TypeVideo, 500, delta))} {
		if _, packets, _ := play(slices.Concat(opening, input)); len(packets) != want {
			t.Errorf("%d packets came, not %d", len(packets), want)
		}
	}
}

func TestBadInputGetsAnErrorThatNamesItAndCostsLittleMemory(t *testing.T) {
	var manyOpen, manyTracks []byte
	for id := range byte(30) {
		manyOpen = slices.Concat(manyOpen, header(3+id, message.TypeVideo, 0, feed.MaxFrameBytes), make([]byte, defaultChunkBytes))
		manyTracks = append(manyTracks, send(message.TypeAudio, 0, append([]byte("\x95\x00.mp3"), id))...)
	}
	for want, input := range map[string][]byte{
		"not speak RTMP":            []byte("GET /" + secret),
		"not rtmps://":              {22, 3, 1},
		"plays none":                request("play", "rtmp://host/cup", secret),
		"address is malformed":      request("publish", "rtmp://host/%zz", secret),
		"connect command":           slices.Concat(hello, command("publish", 1.0, nil, secret)),
		"before it asks to publish": slices.Concat(hello, chunkSize(10<<20), header(3, message.TypeVideo, 0, 4<<20)),
		"a frame is over 4 MB":      slices.Concat(opening, chunkSize(10<<20), header(3, message.TypeVideo, 0, 10<<20)),
		"lower the encoder's":       slices.Concat(opening, manyOpen),
		"neither audio nor video":   slices.Concat(opening, send(message.TypeDataAMF0, 0, bytes.Repeat([]byte{3, 0, 1, 'a'}, 1<<18))),
		"ends inside one of its":    slices.Concat(opening, send(typeAggregate, 0, tag(message.TypeVideo, 0, keyframe)[:15])),
		"more than audio, video":    slices.Concat(opening, send(typeAggregate, 0, tag(typeAggregate, 0, nil))),
		"too small":                 slices.Concat(opening, chunkSize(0), header(3, message.TypeVideo, 0, 100)),
		"does not follow":           slices.Concat(opening, []byte{0xc9}),
		"over 16 audio and video":   slices.Concat(opening, manyTracks),
		"ends inside a NAL unit":    slices.Concat(opening, send(message.TypeVideo, 0, keyframe[:len(keyframe)-1])),
		"before its sequence":       slices.Concat(opening, send(message.TypeAudio, 0, aacFrame)),
		"send H.264":                slices.Concat(opening, send(message.TypeVideo, 0, []byte{0x12, 0, 0, 0x84, 0, 0})), // Sorenson, ffmpeg's default
	} {
		var err error
		if cost := allocated(func() { _, _, err = play(input) }); !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), secret) || cost > 1<<20 {
			t.Errorf("in place of %q, and after %d bytes of memory: %v", want, cost, err)
		}
	}
}

func FuzzCall(f *testing.F) {
	f.Add(true, ordinary)
	f.Add(true, send(typeAggregate, 0, tag(message.TypeVideo, 0, []byte("\xa7\xff\x00\x00\x00\x03avc1"))))
	f.Add(false, slices.Concat(opening[len(hello):], chunkSize(4096), send(message.TypeAbortMessage, 0, []byte{0, 0, 0, 3})))
	for _, body := range []string{"\x96\x00avc1\x01" + string(avcHeader[5:]), "\x96\x03hvc1\x01\x00\x00\x00\x02\x26\x01", "\x90av01\x81\x00\x0c\x00\x0a\x01\x00",
		"\x90vp09\x01\x00\x00\x00\x00\x1e\x80\x02\x02\x02\x00\x00", "\x90hvc1\x01" + strings.Repeat("\xff", 21) + "\x01\xa0\x00\x01\x00\x02\x40\x01"} {
		f.Add(true, send(message.TypeVideo, 0, []byte(body)))
	}
	f.Add(true, slices.Concat(send(message.TypeAudio, 0, []byte("\x90OpusOpusHead\x01\x02\x38\x01\x80\xbb\x00\x00\x00\x00\x00")), send(message.TypeAudio, 0, []byte("\x95\x01Opus\x01\xfc"))))
	f.Fuzz(func(t *testing.T, accepted bool, input []byte) {
		before := map[bool][]byte{false: hello, true: opening}[accepted]
		if cost := allocated(func() { _, _, _ = play(slices.Concat(before, input)) }); cost > uint64(maxOpenBytes+1000*len(input)) {
			t.Errorf("%d bytes of input cost %d of memory", len(input), cost)
		}
	})
}

func TestAnEmptySequenceHeaderIsSkipped(t *testing.T) {
	if _, packets, err := play(slices.Concat(opening, send(message.TypeVideo, 0, avcHeader[:5]), ordinary)); len(packets) != 3 {
		t.Errorf("%d packets came, and then %v", len(packets), err)
	}
}

func TestACommentaryThatCannotBeTakenIsListedAndEndsNothing(t *testing.T) {
	const surround = "\x95\x00Opus\x01OpusHead\x01\x06\x38\x01\x80\xbb\x00\x00\x00\x00\x01\x04\x02\x00\x04\x01\x02\x03\x05"
	for want, bodies := range map[string][2]string{"multichannel": {surround, "\x95\x01Opus\x01\xfc"}, "ec-3": {"\x95\x00ec-3\x01", "\x95\x01ec-3\x01\x0b\x77"}} {
		first := slices.Concat(send(message.TypeAudio, 0, aacHeader), send(message.TypeAudio, 0, []byte(bodies[0])), send(message.TypeAudio, 0, []byte(bodies[1])))
		tracks, packets, err := play(slices.Concat(opening, first, ordinary))
		if len(packets) < 3 || len(tracks) != 3 || !strings.Contains(string(tracks[2].Codec), want) {
			t.Errorf("%d packets came on %+v, and then %v", len(packets), tracks, err)
		}
	}
}

// The bytes are those of ffmpeg's FLV and ADTS muxers for four channels, but for the comment.
func TestAACFramesCarryALayoutThatHasNoNumber(t *testing.T) {
	const config, element = "\xaf\x00\x11\x80\x04\xc4\x04\x00\x21\x10\x04Lavc", "\xa0\x98\x80\x80\x04\x22\x00"
	_, packets, err := play(slices.Concat(opening, send(message.TypeAudio, 0, []byte(config)), send(message.TypeAudio, 0, aacFrame), ordinary))
	if len(packets) == 0 || string(packets[0].Data[7:]) != element+"\x21" {
		t.Errorf("the packets are %v, and then came %v", packets, err)
	}
}

// tag returns one part of an aggregate message.
func tag(kind message.Type, ms uint32, body []byte) []byte {
	b := binary.BigEndian.AppendUint32(nil, uint32(kind)<<24|uint32(len(body)))
	b = append(binary.BigEndian.AppendUint32(b, ms<<8|ms>>24), 0, 0, 0)
	return binary.BigEndian.AppendUint32(append(b, body...), uint32(len(b)+len(body)))
}

func TestOtherFormsOfTheSameMessagesGiveTheSamePackets(t *testing.T) {
	audio := slices.Concat(aacFrame, bytes.Repeat([]byte{7}, 300))
	headers := slices.Concat(opening, send(message.TypeVideo, 0, avcHeader), send(message.TypeAudio, 0, aacHeader))
	first, second, third := send(message.TypeVideo, late, keyframe), send(message.TypeAudio, late+10, audio), send(message.TypeVideo, late+33, delta)
	_, want, _ := play(slices.Concat(headers, first, second, third))
	for name, input := range map[string][]byte{
		"an aggregate": send(typeAggregate, late, slices.Concat(tag(message.TypeVideo, 500, keyframe), tag(message.TypeAudio, 510, audio), tag(message.TypeVideo, 533, delta))),
		"modifiers":    slices.Concat(first, second, send(message.TypeVideo, late+33, slices.Concat([]byte("\xa7\x02\x00\x01\x00\x07\x00\x09\x03avc1"), delta[5:]))),
		"later chunks without their extended timestamp": slices.Concat(first, header(2, message.TypeAudio, late+10, len(audio)),
			bytes.Join(slices.Collect(slices.Chunk(audio, defaultChunkBytes)), []byte{0xc2}), third),
		"a command frame and an empty one": slices.Concat(first, send(message.TypeVideo, late, []byte{0x57, 0}), second, send(message.TypeVideo, late, []byte("\xa1avc1\x00\x00\x00")), third),
	} {
		_, got, err := play(slices.Concat(headers, input))
		if got = slices.DeleteFunc(got, func(p feed.Packet) bool { return len(p.Data) == 0 }); len(want) != 3 || !reflect.DeepEqual(got, want) {
			t.Errorf("with %s, %d packets came, and then %v", name, len(got), err)
		}
	}
}

// listener is a script that keeps what it is told.
type listener struct {
	script
	heard *bytes.Buffer
}

func (l listener) Write(p []byte) (int, error) { return l.heard.Write(p) }

func TestAcknowledgementsCountTheBytesOnTheWire(t *testing.T) {
	input := slices.Concat(opening, send(message.TypeSetWindowAckSize, 0, binary.BigEndian.AppendUint32(nil, 9000)), send(message.TypeDataAMF3, 0, make([]byte, 9000)))
	conn := listener{script{in: bytes.NewReader(input)}, new(bytes.Buffer)}
	_, _ = testkit.Must(testkit.Must(Answer(t.Context(), conn)).Accept()).Read()
	if heard := conn.heard.Bytes(); !bytes.HasSuffix(heard, binary.BigEndian.AppendUint32(nil, uint32(len(input)))) {
		t.Errorf("after %d bytes the encoder was told % x", len(input), heard[len(heard)-12:])
	}
}

func TestPlainRTMPAtTheSecurePortIsToldSo(t *testing.T) {
	_, err := Answer(t.Context(), tls.Server(script{in: bytes.NewReader(opening)}, &tls.Config{MinVersion: tls.VersionTLS12}))
	if !strings.Contains(err.Error(), "takes rtmps://") {
		t.Error(err)
	}
}
