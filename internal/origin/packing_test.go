package origin

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec"
	"spillway.example/spillway/internal/media/codec/h264"
	"spillway.example/spillway/internal/media/codec/h264/slicedata"
	"spillway.example/spillway/lab/synth"
)

const group = 15 // frames

var (
	startCode = []byte{0, 0, 0, 1}
	avc       = codec.FormatOf(media.H264)
)

// camera sends real H.264 through a sender, cut as a test likes, and checks the frames that come out.
type camera struct {
	*rig
	video     *synth.Video
	size      int
	setsOnce  bool
	scrambled bool // its slices have noise behind their headers
	number    uint16
	pictures  [][]byte // each frame's SEI and slices, in Annex B form
	delivered []int    // places in pictures; -1 for a frame that is none of them
	keys      []bool
	heights   []uint16
	preamble  []byte // the latest
}

func newCamera(t *testing.T, slicesEach, size int) *camera {
	video, err := synth.NewVideo(synth.VideoConfig{Height: 180, Slices: slicesEach})
	if err != nil {
		t.Fatal(err)
	}
	c := &camera{rig: newRig(t, 180), video: video, size: size, number: 65_000}
	c.offered.Audio, c.offered.Video.RIDs = nil, nil
	clock, log := func() mono.Time { return c.now }, slog.New(slog.NewTextHandler(&c.log, nil))
	c.sender = newSender(request(1, ""), &c.offered, c, c, clock, log)
	c.sender.asker = withoutVoters().NewAsker(c.sender.stream, signal.Past{}, signal.Rank{OwnEncoder: true})
	return c
}

// newScrambledCamera returns one whose slices cannot be read, so that only markers show where its pictures end.
func newScrambledCamera(t *testing.T, slicesEach, size int) *camera {
	c := newCamera(t, slicesEach, size)
	c.scrambled = true
	return c
}

func (c *camera) Deliver(f *media.Frame, _ mono.Time) {
	payloads := f.Payloads
	if f.Preamble {
		c.preamble, payloads = payloads[0], payloads[1:]
	}
	picture, _ := codec.FormatOf(f.Codec).Unpack(nil, payloads)
	if f.Codec == media.H264 {
		picture, _, _ = bytes.Cut(picture, annexB([][]byte{{12}})) // filler
	}
	c.delivered = append(c.delivered, slices.IndexFunc(c.pictures, func(p []byte) bool { return bytes.Equal(p, picture) }))
	c.keys, c.heights = append(c.keys, f.Key), append(c.heights, f.Height)
}

// wantOwnSets fails unless the latest keyframe had the camera's parameter sets, and no others.
func (c *camera) wantOwnSets() {
	c.t.Helper()
	if want := cut(c.video.ParameterSets())[0]; !bytes.Equal(c.preamble, want) {
		c.t.Fatalf("the last keyframe has the sets %x, want %x", c.preamble, want)
	}
}

// shoot returns the next frame's units and timestamp.
func (c *camera) shoot() ([][]byte, uint32) {
	n, size := len(c.pictures), c.size
	if n%group == 0 {
		size *= 8
	}
	units, _ := c.video.Encode(synth.Shot{Frame: uint32(n), Key: n%group == 0, Bytes: size, At: time.Duration(n) * frameTime})
	for i, unit := range units {
		if c.scrambled && avc.HasPicture(unit) {
			units[i] = slices.Concat(unit[:6], bytes.Repeat([]byte{0, 0xff}, len(unit)/2)[:len(unit)-7], []byte{0x80 | byte(n)})
		}
	}
	c.pictures = append(c.pictures, annexB(units))
	if sps, pps := c.video.ParameterSets(); n == 0 || n%group == 0 && !c.setsOnce {
		units = slices.Concat([][]byte{sps, pps}, units)
	}
	return units, uint32(media.Ticks(time.Duration(n) * frameTime))
}

func annexB(units [][]byte) []byte { return bytes.Join(slices.Concat([][]byte{nil}, units), startCode) }

// packets numbers payloads, and marks the last if it should.
func (c *camera) packets(timestamp uint32, marker bool, payloads ...[]byte) (packets []rtp.Packet) {
	for i, payload := range payloads {
		header := rtp.Header{PayloadType: videoType, SSRC: 1, SequenceNumber: c.number, Timestamp: timestamp, Marker: marker && i == len(payloads)-1}
		packets = append(packets, rtp.Packet{Header: header, Payload: payload})
		c.number++
	}
	return packets
}

func (c *camera) send(timestamp uint32, marker bool, payloads ...[]byte) {
	for _, p := range c.packets(timestamp, marker, payloads...) {
		c.sender.receiveRTP(c.now, &p.Header, p.Payload)
	}
}

func (c *camera) wait() {
	for range frameTime / tickEvery {
		c.now = c.now.Add(tickEvery)
		if err := c.sender.tick(c.now, c); err != nil {
			c.t.Fatal(err)
		}
	}
}

// rest lets out a delta that waits for the next frame.
func (c *camera) rest() {
	for range 3 {
		c.wait()
	}
}

func cut(units ...[]byte) [][]byte { return avc.Pack(annexB(units), 1200) }

// fragments cuts any bytes as if they were one unit.
func fragments(unit []byte) (payloads [][]byte) {
	for piece := range slices.Chunk(unit[1:], 300) {
		payloads = append(payloads, slices.Concat([]byte{unit[0]&0x60 | 28, unit[0] & 0x1f}, piece))
	}
	payloads[0][1] |= 0x80
	payloads[len(payloads)-1][1] |= 0x40
	return payloads
}

func TestEveryWayOfPackingGivesWholeFrames(t *testing.T) {
	type packing = func(c *camera, units [][]byte, timestamp uint32)
	eachUnit := func(stamp func(i int, unit []byte) int) packing {
		return func(c *camera, units [][]byte, timestamp uint32) {
			for i, unit := range units {
				c.send(timestamp+uint32(stamp(i, unit)), true, cut(unit)...)
			}
		}
	}
	followedBy := func(later uint32, payload []byte) packing {
		return func(c *camera, units [][]byte, timestamp uint32) {
			c.send(timestamp, true, cut(units...)...)
			c.send(timestamp+later, true, payload)
		}
	}
	for name, pack := range map[string]packing{
		"by the book":              func(c *camera, units [][]byte, at uint32) { c.send(at, true, cut(units...)...) },
		"no markers":               func(c *camera, units [][]byte, at uint32) { c.send(at, false, cut(units...)...) },
		"a marker on each unit":    eachUnit(func(int, []byte) int { return 0 }),
		"a timestamp to each unit": eachUnit(func(i int, _ []byte) int { return 100 * i }),
		"parameter sets stamped as the picture before": eachUnit(func(_ int, unit []byte) int {
			if kind := unit[0] & 0x1f; kind == 7 || kind == 8 {
				return -int(media.Ticks(frameTime))
			}
			return 0
		}),
		"a marker on each packet": func(c *camera, units [][]byte, at uint32) {
			for _, payload := range cut(units...) {
				c.send(at, true, payload)
			}
		},
		"each unit in fragments, if only one": func(c *camera, units [][]byte, at uint32) {
			for i, unit := range units {
				c.send(at, i == len(units)-1, fragments(unit)...)
			}
		},
		"a whole access unit as one": func(c *camera, units [][]byte, at uint32) { c.send(at, true, fragments(annexB(units)[4:])...) },
		"that with its start code":   func(c *camera, units [][]byte, at uint32) { c.send(at, true, fragments(annexB(units)[1:])...) },
		"a start code in each packet": func(c *camera, units [][]byte, at uint32) {
			for i := range units {
				c.send(at, i == len(units)-1, annexB(units[i:i+1]))
			}
		},
		"aggregates padded with zeros": func(c *camera, units [][]byte, at uint32) {
			for i, unit := range units {
				c.send(at, i == len(units)-1, slices.Concat(binary.BigEndian.AppendUint16([]byte{24}, uint16(len(unit))), unit, make([]byte, i)))
			}
		},
		"filler after the marker": followedBy(0, []byte{12, 0xff, 0xff, 0x80}),
		"probes of zeros":         followedBy(700, make([]byte, 200)),
		"probes of padding":       followedBy(700, nil),
		"units of a private type": followedBy(0, []byte{31, 1, 2, 3}),
		"probes as repairs": func(c *camera, units [][]byte, at uint32) {
			c.send(at, true, cut(units...)...)
			c.sender.receiveRTP(c.now, &rtp.Header{PayloadType: rtxType, SSRC: 101}, make([]byte, 200))
		},
	} {
		for i, slicesEach := range []int{1, 4, 1, 4} {
			c := newCamera(t, slicesEach, 2000)
			c.scrambled = i >= 2
			for range 4 * group {
				units, timestamp := c.shoot()
				pack(c, units, timestamp)
				c.wait()
			}
			for i := range 4*group - 1 {
				if i >= len(c.delivered) || c.delivered[i] != i {
					t.Errorf("%s, %d slices: got frames %v", name, slicesEach, c.delivered)
					break
				}
			}
			c.wantProblems()
		}
	}
}

func TestAnUnreadableFrameWaitsForTheNextOnlyUntilMarkersAreProven(t *testing.T) {
	for slicesEach, held := range map[int]int{4: 0, 1: 1} {
		c := newScrambledCamera(t, slicesEach, 1000)
		for n := range 5 {
			units, timestamp := c.shoot()
			if c.send(timestamp, true, cut(units...)...); len(c.delivered) != n+1-held {
				t.Fatalf("%d slices: %d frames of %d have come out", slicesEach, len(c.delivered), n+1)
			}
			c.wait()
		}
		if c.rest(); len(c.delivered) != 5 {
			t.Errorf("%d slices: the last frame is still held", slicesEach)
		}
	}
}

func TestALonePictureIsNotHeldForLong(t *testing.T) {
	c := newScrambledCamera(t, 1, 1000)
	units, timestamp := c.shoot()
	c.send(timestamp, true, cut(units...)...)
	for range 15 {
		c.wait()
	}
	if !slices.Equal(c.delivered, []int{0}) {
		t.Errorf("got frames %v", c.delivered)
	}
}

func TestProbesOnAnSSRCOfTheirOwnKeepNoRepairsOut(t *testing.T) {
	eachSlicing(t, func(t *testing.T, newRig rigMaker) {
		r := newRig(t, 720)
		r.offered.Video.RIDs, r.ridFrames, r.lose = nil, 0, losing(3)
		for range 40 {
			r.run(100 * time.Millisecond)
			r.sender.receiveRTP(r.now, &rtp.Header{PayloadType: rtxType}, nil)
		}
		r.wantComplete(0)
	})
}

func TestRepairsThatAreNoiseBreakTheChain(t *testing.T) {
	for seed := range uint64(20) {
		c, random := newCamera(t, 1, 300), rand.NewChaCha8([32]byte{byte(seed)})
		var lost []rtp.Packet
		for range 40 * group {
			units, timestamp := c.shoot()
			for _, p := range c.packets(timestamp, true, cut(units...)...) {
				if random.Uint64()%50 == 0 {
					lost = append(lost, p)
				} else {
					c.sender.receiveRTP(c.now, &p.Header, p.Payload)
				}
			}
			c.wait()
			for _, p := range lost[max(len(lost)-2, 0):] {
				noise := make([]byte, len(p.Payload)+10)
				if _, _ = random.Read(noise); p.Timestamp != timestamp {
					c.sender.receiveRTP(c.now, &p.Header, noise)
				}
			}
		}
		for i, n := range c.delivered {
			if n < 0 || n%group != 0 && (i == 0 || c.delivered[i-1] != n-1) {
				t.Fatalf("seed %d: frame %d came after %v", seed, n, c.delivered[max(i-3, 0):i])
			}
		}
		if !strings.Contains(c.log.String(), "problem=bad-repairs") || len(c.delivered) < 20*group {
			t.Errorf("seed %d: %d frames came, and the log says:\n%s", seed, len(c.delivered), &c.log)
		}
	}
}

// One packet of the second group is replaced by any other. What comes out in that frame's place cannot always be
// known for wrong. But no frame may be passed over within a chain, and from the next keyframe on all must be right.
func FuzzOneBadPacket(f *testing.F) {
	f.Add(uint8(3), int16(0), int32(0), false, []byte{0x06, 5, 1, 0, 0x80})
	f.Add(uint8(3), int16(0), int32(0), true, append([]byte{0x68, 0x50}, bytes.Repeat([]byte{7}, 1140)...))
	f.Add(uint8(4), int16(0), int32(0), true, []byte{0x68, 0xce, 0x3c, 0x80})
	f.Add(uint8(4), int16(0), int32(0), true, setsFor(720)[0])
	f.Add(uint8(4), int16(8), int32(-42), true, []byte("\xe7p\xff\xff\xff\xff\xb0\v\x7f"))
	f.Add(uint8(4), int16(0), int32(0), true, slices.Concat([]byte{0xe7}, setsFor(720)[0][1:]))
	f.Add(uint8(4), int16(0), int32(0), true, annexB(setsFor(720)))
	f.Add(uint8(4), int16(1), int32(0), true, []byte{0x7c, 0x07, 1})
	f.Add(uint8(4), int16(1), int32(0), true, []byte{0x65, 0x88, 0x80, 0x55})
	f.Add(uint8(11), int16(6), int32(-30), true, []byte{0xbc, 0x25})
	f.Add(uint8(10), int16(7), int32(12), true, []byte{0x41, 0x58, 0x20})
	f.Add(uint8(3), int16(1), int32(0), true, []byte{0x30})
	f.Add(uint8(4), int16(2), int32(99), true, []byte{0x25})
	f.Add(uint8(3), int16(5), int32(0), true, []byte{0x30})
	f.Add(uint8(4), int16(0), int32(0), true, []byte{0x41, 0x31, 0x30})
	f.Add(uint8(2), int16(4), int32(98), true, []byte{0x41, 0x37})
	f.Add(uint8(5), int16(0), int32(0), false, []byte{0x0c, 0xff, 0x80})
	f.Add(uint8(6), int16(3000), int32(0), false, []byte{0x41, 0x9a})
	f.Add(uint8(7), int16(20_000), int32(1<<30), false, []byte{0x41, 0x9a})
	f.Add(uint8(8), int16(0), int32(0), false, []byte{})
	f.Add(uint8(4), int16(0), int32(0), true, []byte{0x41})
	f.Add(uint8(4), int16(0), int32(0), true, cut([]byte{0x68, 0x50}, []byte{0x41, 0x80})[0])
	f.Add(uint8(4), int16(0), int32(0), false, cut([]byte{0x68, 0x50}, []byte{0x41, 0x80})[0])
	f.Add(uint8(4), int16(0), int32(0), true, cut([]byte{0x68, 0xcb, 0x83, 0xcb, 0x20}, []byte{0x41, 0x80})[0])
	f.Add(uint8(4), int16(0), int32(0), false, cut([]byte{0x68, 0xcb, 0x83, 0xcb, 0x20}, []byte{0x41, 0x80})[0])
	f.Add(uint8(1), int16(0), int32(0), true, []byte("'000\xd9 A\x050\x00\x00\x01%000"))
	f.Add(uint8(0), int16(1), int32(29), true, []byte("'000\xd910\x00\x00\x01%"))
	f.Add(uint8(2), int16(4), int32(9000), true, straySPS)
	f.Fuzz(func(t *testing.T, place uint8, renumber int16, restamp int32, setsOnce bool, payload []byte) {
		c := newCamera(t, 1, 300)
		c.setsOnce, c.offered.Video.Feedback = setsOnce, 0
		c.sender.expect(c.offered.Video)
		victim := group + 1 + int(place)%(group-maxRenumber-2)
		for n := range 4 * group {
			units, timestamp := c.shoot()
			for i, p := range c.packets(timestamp, true, cut(units...)...) {
				if n == victim && i == 0 {
					p.SequenceNumber, p.Timestamp, p.Payload = p.SequenceNumber+uint16(renumber), p.Timestamp+uint32(restamp), payload
				}
				c.sender.receiveRTP(c.now, &p.Header, p.Payload)
			}
			c.wait()
		}
		c.rest()
		for i, n := range c.delivered {
			if i > 0 && n >= 0 && !c.keys[i] && c.delivered[i-1] >= 0 && c.delivered[i-1] != n-1 {
				t.Fatalf("a frame is passed over in %v", c.delivered)
			}
		}
		// If that packet may have changed a set which the camera never sends again, nothing after it is safe to show,
		// unless the later pictures disprove the change. They cannot if they read either way, or a wrong number looks like a loss.
		stream, _ := avc.Unpack(nil, [][]byte{payload})
		if setsOnce && avc.HasPicture(payload) && pictureSetStart.Match(stream) && slices.Max(c.delivered) <= victim+maxRenumber &&
			(renumber != 0 || c.readsWithTheSetsOf(stream)) {
			return
		}
		c.wantOwnSets()
		if last := c.delivered[max(len(c.delivered)-2*group, 0):]; len(last) < 2*group || last[0] != 2*group || slices.Contains(last, -1) {
			t.Fatalf("the loss outlasts its group: %v", c.delivered)
		}
		if height := c.heights[len(c.heights)-group]; height != 180 {
			t.Fatalf("the last keyframe has the sets of %d lines", height)
		}
	})
}

// readsWithTheSetsOf reports whether the camera's last keyframe is still whole after the parameter sets in an Annex B stream.
func (c *camera) readsWithTheSetsOf(stream []byte) bool {
	sps, pps := c.video.ParameterSets()
	proof := h264.NewRecutter(append([][]byte{sps, pps}, bytes.Split(stream, startCode)...)).NewProof()
	proof.Extend(avc.Pack(c.pictures[len(c.pictures)-group], media.MaxPayload)).Read(new(slicedata.Parser))
	return proof.Verdict() == h264.Whole
}

var pictureSetStart = regexp.MustCompile(`\x00\x00\x01[\x08\x28\x48\x68]`)

// maxRenumber is how many places a wrong number can move a packet, and still be believed.
const maxRenumber = 8
