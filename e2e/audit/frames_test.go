//go:build audit

package audit

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"math/bits"
	"strings"
	"time"

	"github.com/pion/rtp/codecs"
)

// truth is what a frame says of itself. Its index counts instants on the audit's clock, so it is the
// same on every layer and rises across publications.
type truth struct {
	Stream                    string
	Publication, Layer, Index int
	Reference                 int // the index that it depends on; its own for a keyframe or sound
	Sent                      time.Duration
}

func (t truth) key() bool { return t.Reference == t.Index }

func (t truth) follows(before truth) bool {
	return t.Publication == before.Publication && t.Layer == before.Layer && t.Reference == before.Index
}

const (
	truthMark   = "TRUTH "
	truthFormat = truthMark + "%s %d %d %d %d %d "
	sumSize     = 8
)

// body is text, so it holds no start code: the truth, filling, and a checksum of both.
func (t truth) body(size int) []byte {
	body := fmt.Appendf(nil, truthFormat, t.Stream, t.Publication, t.Layer, t.Index, t.Reference, t.Sent)
	for i := len(body); i < size; i++ {
		body = append(body, 'a'+byte((i+t.Index)%23))
	}
	return fmt.Appendf(body, "%08x", crc32.ChecksumIEEE(body))
}

func readTruth(coded []byte) (t truth, whole bool) {
	start := bytes.Index(coded, []byte(truthMark))
	if start < 0 || len(coded) < start+sumSize {
		return t, false
	}
	body, sum := coded[start:len(coded)-sumSize], coded[len(coded)-sumSize:]
	_, err := fmt.Sscanf(string(body[:min(len(body), 80)]), truthFormat, &t.Stream, &t.Publication, &t.Layer, &t.Index, &t.Reference, &t.Sent)
	return t, err == nil && string(sum) == fmt.Sprintf("%08x", crc32.ChecksumIEEE(body))
}

// H.264 NAL unit headers, and the start code before each.
const (
	startCode = "\x00\x00\x00\x01"
	nalSPS    = startCode + "\x67"
	nalPPS    = startCode + "\x68"
	nalIDR    = startCode + "\x65"
	nalDelta  = startCode + "\x41"
)

// picture wraps a body as the stream's codec would. Layer n is 256·(n+1) by 144·(n+1).
func (h habits) picture(t truth, size int) []byte {
	width, height := 256*(t.Layer+1), 144*(t.Layer+1)
	if h.oneSize {
		width, height = 256, 144
	}
	var head string
	switch {
	case h.vp8 && t.key():
		head = "\x10\x02\x00\x9d\x01\x2a" + string([]byte{byte(width), byte(width >> 8), byte(height), byte(height >> 8)})
	case h.vp8:
		head = "\x11\x02\x00"
	case t.key():
		head = nalSPS + sequenceParameters(width, height) + nalPPS + "\xce\x3c\x80" + nalIDR + "\x88\x84"
	default:
		head = nalDelta + "\x9a\x24"
	}
	return append([]byte(head), t.body(size)...)
}

// sequenceParameters is a Constrained Baseline SPS (H.264, 7.3.2.1.1).
func sequenceParameters(width, height int) string {
	golomb := func(n int) string {
		return strings.Repeat("0", bits.Len(uint(n+1))-1) + fmt.Sprintf("%b", n+1)
	}
	text := golomb(0) + golomb(0) + golomb(2) + golomb(1) + "0" + golomb(width/16-1) + golomb(height/16-1) + "1100" + "1"
	packed := make([]byte, (len(text)+7)/8)
	for i, bit := range []byte(text) {
		packed[i/8] |= (bit - '0') << (7 - i%8)
	}
	return "\x42\xe0\x1f" + string(packed)
}

// depacketize joins one frame's payloads with Pion's own depacketizers.
func depacketize(mimeType string, payloads [][]byte) (coded []byte) {
	var avc codecs.H264Packet
	for i, payload := range payloads {
		switch mimeType {
		case h264.MimeType:
			payload, _ = avc.Unmarshal(payload)
		case vp8.MimeType:
			var packet codecs.VP8Packet
			if payload, _ = packet.Unmarshal(payload); (packet.S == 1) != (i == 0) {
				return nil
			}
		}
		coded = append(coded, payload...)
	}
	return coded
}
