package origin

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec"
	"spillway.example/spillway/internal/rtc/offer"
	"spillway.example/spillway/lab/synth"
)

// wantAllBut fails unless the camera's frames have come out whole and in order, but for those from one up to another.
func (c *camera) wantAllBut(from, to int) {
	c.t.Helper()
	var want []int
	for n := range c.pictures {
		if n < from || n >= to {
			want = append(want, n)
		}
	}
	if c.rest(); !slices.Equal(c.delivered, want) {
		c.t.Errorf("got frames %v, want all but those from %d up to %d", c.delivered, from, to)
	}
}

// useVP8 has the camera send VP8 of the given format, by shootVP8.
func (c *camera) useVP8(format offer.Format) {
	format.Codec, format.PayloadType = media.VP8, videoType
	c.offered.Video.Format = format
	c.sender.expect(c.offered.Video)
}

// shootVP8 returns the next frame's payloads and timestamp. They have the picture id that id returns, unless that is nil.
func (c *camera) shootVP8(id func(n int) []byte) ([][]byte, uint32) {
	n, frame := len(c.pictures), []byte{0x11, 0, 0}
	if n%group == 0 {
		frame = []byte{0x10, 0, 0, 0x9d, 0x01, 0x2a, 64, 1, 180, 0}
	}
	frame = append(frame, bytes.Repeat([]byte{byte(n >> 8), byte(n)}, c.size/2)...)
	c.pictures = append(c.pictures, frame)
	payloads := codec.FormatOf(media.VP8).Pack(frame, 1200)
	for i, p := range payloads {
		if id != nil {
			payloads[i] = slices.Concat([]byte{p[0] | 0x80, 0x80}, id(n), p[1:])
		}
	}
	return payloads, uint32(media.Ticks(time.Duration(n) * frameTime))
}

func TestAFrameThatTheSenderCutShortIsDropped(t *testing.T) {
	for _, victim := range []int{group - 1, group, group + 3} {
		vp8, h264 := newCamera(t, 1, 4000), newCamera(t, 4, 8000)
		vp8.useVP8(vp8.offered.Video.Format)
		for n := range 3 * group {
			payloads, at := vp8.shootVP8(nil)
			units, _ := h264.shoot()
			if n == victim {
				payloads, units = payloads[:2], units[:len(units)-1]
			}
			vp8.send(at, n != victim, payloads...)
			h264.send(at, n != victim, cut(units...)...)
			vp8.wait()
			h264.wait()
		}
		vp8.wantAllBut(victim, (victim/group+1)*group)
		h264.wantAllBut(victim, (victim/group+1)*group)
	}
}

func TestAnUnreadableSenderThatStopsSettingMarkersLosesOneGroup(t *testing.T) {
	c := newScrambledCamera(t, 1, 1000)
	for n := range 3 * group {
		units, at := c.shoot()
		c.send(at, n < 5 || n == 3*group-1, cut(units...)...)
		c.wait()
	}
	c.wantAllBut(5, group)
}

func TestASenderThatMarksEachSliceMayGoFromOneToSeveral(t *testing.T) {
	for _, change := range []int{group, group + 5} {
		c := newScrambledCamera(t, 1, 2000)
		for n := range 3 * group {
			units, at := c.shoot()
			if n >= change { // the same header, but for the first macroblock
				units = append(units, slices.Concat([]byte{units[len(units)-1][0], 0x42, 0x20}, bytes.Repeat([]byte{0x55}, 500)))
				c.pictures[n] = append(c.pictures[n], annexB(units[len(units)-1:])...)
			}
			for i, unit := range units {
				if i == len(units)-1 && n >= change {
					c.wait()
				}
				c.send(at, true, cut(unit)...)
			}
			if n < change {
				c.wait()
			}
		}
		units, at := c.shoot()
		c.send(at, true, cut(units...)...)
		c.wantAllBut(3*group, 3*group+1)
	}
}

func TestAnOutageIsNotTakenForTheEndOfAPictureThatMayHaveMoreSlices(t *testing.T) {
	for _, outage := range []int{4, 20, 200} { // frames
		c := newScrambledCamera(t, 1, 200)
		const change = group + 5
		for n := range change + 1 {
			units, at := c.shoot()
			if n == change { // a slice that has reached its encoder's limit, and one more
				last := len(units) - 1
				units[last] = slices.Concat(units[last], bytes.Repeat([]byte{0x55}, 1400-len(annexB(units))))
				units = append(units, []byte{units[last][0], 0x42, 0x20, 0x55})
				c.pictures[n] = annexB(units)
			}
			for i, unit := range units {
				if n == change && i == len(units)-1 {
					for range outage {
						c.wait()
					}
				}
				c.send(at, true, unit)
			}
			c.wait()
		}
		units, at := c.shoot()
		c.send(at, true, cut(units...)...)
		c.wantAllBut(change+1, change+2)
	}
}

// Only the slice's data tells this outage from a picture that stands still, which must be shown.
func TestAnOutageIsNotTakenForTheEndOfAPictureWhoseFirstSliceIsSmall(t *testing.T) {
	c, sliced := newCamera(t, 1, 2000), newCamera(t, 4, 2000)
	for n := range 5 {
		units, at := c.shoot()
		if several, _ := sliced.shoot(); n == 4 {
			units, c.pictures[n] = several[:len(several)-3], annexB(several) // the outage takes the rest
		}
		c.send(at, true, cut(units...)...)
		c.wait()
	}
	c.wantAllBut(4, 5)
}

func TestVP8FromASenderThatNeverSetsMarkersIsCarried(t *testing.T) {
	c := newCamera(t, 1, 4000)
	c.useVP8(c.offered.Video.Format)
	for range 3*group + 1 {
		payloads, at := c.shootVP8(nil)
		c.send(at, false, payloads...)
		c.wait()
	}
	c.wantAllBut(3*group, 3*group+1)
}

// wrapping returns a frame as x264 writes it, whose frame_num has four bits.
func wrapping(number int, key bool) []byte {
	if key {
		return slices.Concat([]byte{0x65, 0x88, 0x80}, bytes.Repeat([]byte{0x55}, 9000))
	}
	return slices.Concat([]byte{0x41, 0x9a | byte(number&15)>>3, byte(number)<<5 | 0x15}, bytes.Repeat([]byte{0x55}, 9000))
}

func TestAnOutageCastsDoubtOnTheParameterSetsOnlyIfItHeldAKeyframe(t *testing.T) {
	testkit.Slow(t)
	const period = 48 // three laps of frame_num, so that only the clock shows a lost keyframe
	for _, length := range []int{3, 9, 21, 35} {
		for from := 2*period + 2; from < 3*period+1; from++ {
			c := newCamera(t, 1, 0)
			c.offered.Video.Feedback = 0
			c.sender.expect(c.offered.Video)
			for n := range 5*period + 2 {
				units := [][]byte{wrapping(n%period, n%period == 0)}
				if n == 0 {
					units = append(setsFor(360), units...)
				}
				if packets := c.packets(uint32(n*1800), true, cut(units...)...); n < from || n >= from+length {
					for _, p := range packets {
						c.sender.receiveRTP(c.now, &p.Header, p.Payload)
					}
				}
				c.wait()
			}
			want := 6
			if from+length >= 3*period {
				want = 3
			}
			if got := len(slices.DeleteFunc(c.keys, func(key bool) bool { return !key })); got != want {
				t.Errorf("without %d frames from %d: %d keyframes, want %d", length, from, got, want)
			}
		}
	}
}

func TestALostRequestIsRepeatedOnAStillPicture(t *testing.T) {
	r := newResender(newCamera(t, 1, 0), 1)
	r.useVP8(r.offered.Video.Format)
	for n := range 2*group + 3 {
		if r.size = 100; n%group == 0 {
			r.size = 20_000
		}
		payloads, at := r.shootVP8(nil)
		packets := r.packets(at, true, payloads...)
		if r.alter = bytes.Clone; n == 2*group {
			for _, p := range packets[3:15] {
				r.history[p.SequenceNumber] = p
			}
			packets, r.alter = slices.Delete(packets, 3, 15), nil
		}
		r.frame(packets)
		for r.alter = bytes.Clone; r.now.Sub(mono.Start) < time.Duration(n+1)*200*time.Millisecond; {
			r.frame(nil)
		}
	}
	r.wantAllBut(0, 0)
}

func TestASenderIsNotBlamedForRepairsThatItWasNotAskedFor(t *testing.T) {
	eachSlicing(t, func(t *testing.T, newRig rigMaker) {
		r := newRig(t, 720)
		r.run(time.Second)
		r.lose = func(p *rtp.Packet) bool { return p.PayloadType != audioType }
		r.run(time.Second)
		r.lose = func(p *rtp.Packet) bool { return p.PayloadType == rtxType } // the uplink has no room for them
		r.run(2 * time.Second)
		if r.wantProblems(); r.sender.snapshot.Load().Layers[0].Lost == 0 {
			t.Error("nothing was lost")
		}
	})
}

func TestKeyframesNeverGoOutWithTheParameterSetsOfAnotherSize(t *testing.T) {
	const change = 2 * group
	for name, test := range map[string]struct {
		lost      func(n, i, count int) bool
		from, to  int
		resendsAt int
	}{
		"a piece of the keyframe": {func(n, i, count int) bool { return n == change && i == count-2 }, change, change + group, 0},
		"the end of the keyframe": {func(n, i, count int) bool { return n == change && i == count-1 }, change, change + group, 0},
		"the frame before it":     {func(n, i, count int) bool { return n == change-1 && i == count-1 }, change - 1, change, 0},
		"a later delta":           {func(n, i, count int) bool { return n == change+5 && i == count-1 }, change + 5, change + group, 0},
		"the new sets":            {func(n, i, _ int) bool { return n == change && i == 0 }, change, change + 2*group, change + 2*group},
		"the whole keyframe":      {func(n, _, _ int) bool { return n == change }, change, change + 2*group, change + 2*group},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCamera(t, 1, 2000)
			c.offered.Video.Feedback = 0
			c.sender.expect(c.offered.Video)
			for n := range 6 * group {
				if c.setsOnce = n != change && n != test.resendsAt; n == change {
					c.video = testkit.Must(synth.NewVideo(synth.VideoConfig{Height: 360, Slices: 1}))
				}
				units, at := c.shoot()
				packets := c.packets(at, true, cut(units...)...)
				for i, p := range packets {
					if !test.lost(n, i, len(packets)) {
						c.sender.receiveRTP(c.now, &p.Header, p.Payload)
					}
				}
				c.wait()
			}
			for i, n := range c.delivered {
				if c.keys[i] && n >= change && c.heights[i] != 360 {
					t.Fatalf("keyframe %d went out with the sets of %d lines", n, c.heights[i])
				}
			}
			c.wantAllBut(test.from, test.to)
		})
	}
}

func TestVP8PictureIDsShowAFrameThatWasNeverSent(t *testing.T) {
	for name, test := range map[string]struct {
		id      func(n int) []byte
		dropped int
	}{
		"15 bits":                 {func(n int) []byte { n += 32750; return []byte{0x80 | byte(n>>8), byte(n)} }, group + 7},
		"7 bits":                  {func(n int) []byte { return []byte{byte(n+120) & 0x7f} }, group + 7},
		"the second frame":        {func(n int) []byte { return []byte{byte(n)} }, 1},
		"ids that do not advance": {func(int) []byte { return []byte{5} }, -1},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCamera(t, 1, 2000)
			c.useVP8(c.offered.Video.Format)
			for n := range 3 * group {
				if payloads, at := c.shootVP8(test.id); n != test.dropped {
					c.send(at, true, payloads...)
				}
				c.wait()
			}
			c.wantAllBut(test.dropped, (test.dropped+group)/group*group)
		})
	}
}

// resender is the uplink of a camera that loses packets, and sends again without RTX any that it is asked for.
type resender struct {
	*camera
	random  *rand.Rand
	percent int
	alter   func(payload []byte) []byte
	history map[uint16]rtp.Packet
	arrived map[uint16]bool
	asked   int
}

func newResender(c *camera, seed uint64) *resender {
	return &resender{camera: c, random: rand.New(rand.NewPCG(seed, 0)), alter: bytes.Clone, history: map[uint16]rtp.Packet{}, arrived: map[uint16]bool{}}
}

func (r *resender) transmit(p rtp.Packet) {
	switch {
	case r.random.IntN(100) < r.percent:
	case r.arrived[p.SequenceNumber]:
		r.sender.receiveRepeat(r.now, &p.Header, p.Payload)
	default:
		r.arrived[p.SequenceNumber] = true
		r.sender.receiveRTP(r.now, &p.Header, p.Payload)
	}
}

// frame sends packets, and answers requests until the next frame is due.
func (r *resender) frame(packets []rtp.Packet) {
	for _, p := range packets {
		r.history[p.SequenceNumber] = p
		r.transmit(p)
	}
	r.inbox = nil
	r.wait()
	for _, nack := range only[*rtcp.TransportLayerNack](r.inbox) {
		for _, pair := range nack.Nacks {
			for _, number := range pair.PacketList() {
				r.asked++
				if p, kept := r.history[number]; kept && r.alter != nil {
					p.Payload = r.alter(p.Payload)
					r.transmit(p)
				}
			}
		}
	}
}

func TestNoRepairThatIsNoiseIsUsed(t *testing.T) {
	for seed := range uint64(100) {
		r := newResender(newCamera(t, 1, 4000), seed)
		r.useVP8(offer.Format{Feedback: offer.NACK})
		r.alter = func(payload []byte) []byte { // noise that looks as right as noise can
			return append(payload[:1:1], bytes.Repeat([]byte{0x33}, len(payload)-1)...)
		}
		for n := range 20 * group {
			payloads, at := r.shootVP8(nil)
			r.percent = min(n, 1)
			r.frame(r.packets(at, true, payloads...))
		}
		if slices.Contains(r.delivered, -1) || len(r.delivered) < 8*group || !strings.Contains(r.log.String(), "problem=bad-repairs") {
			t.Fatalf("seed %d: got frames %v, and the log says:\n%s", seed, r.delivered, &r.log)
		}
	}
}

func TestTrueRepairsOfEveryPackingAreUsed(t *testing.T) {
	for name, pack := range map[string]func(c *camera, units [][]byte, at uint32) []rtp.Packet{
		"plain": func(c *camera, units [][]byte, at uint32) []rtp.Packet { return c.packets(at, true, cut(units...)...) },
		"private units": func(c *camera, units [][]byte, at uint32) []rtp.Packet {
			return c.packets(at, true, append(cut(units...), []byte{30, 1, 2, 3})...)
		},
		"probes of zeros": func(c *camera, units [][]byte, at uint32) []rtp.Packet {
			return append(c.packets(at, true, cut(units...)...), c.packets(at, false, make([]byte, 200))...)
		},
		"an access unit with its start code": func(c *camera, units [][]byte, at uint32) []rtp.Packet {
			return c.packets(at, true, fragments(annexB(units))...)
		},
	} {
		for _, rtx := range []uint8{0, rtxType} {
			r := newResender(newCamera(t, 1, 1000), 1)
			r.offered.Video.RTXPayloadType = rtx
			r.sender.expect(r.offered.Video)
			for n := range 20 * group {
				if r.percent = 0; n > 0 && n < 18*group {
					r.percent = 2
				}
				units, at := r.shoot()
				r.frame(pack(r.camera, units, at))
			}
			if r.rest(); len(r.delivered) != 20*group || slices.Contains(r.delivered, -1) || strings.Contains(r.log.String(), "bad-repairs") {
				t.Errorf("%s: %d frames of %d came, and the log says:\n%s", name, len(r.delivered), 20*group, &r.log)
			}
		}
	}
}

func TestLatePacketsAreUsedFromASenderThatNeverRepairs(t *testing.T) {
	r := newResender(newCamera(t, 1, 4000), 1)
	r.useVP8(offer.Format{Feedback: offer.NACK})
	r.alter = nil
	for range 20 * group {
		payloads, at := r.shootVP8(nil)
		packets := r.packets(at, true, payloads...)
		r.frame(slices.Delete(slices.Clone(packets), 1, 2))
		r.transmit(packets[1])
	}
	if len(r.delivered) < 13*group || slices.Contains(r.delivered, -1) {
		t.Errorf("got frames %v", r.delivered)
	}
}

func TestNothingIsAskedForOnALinkThatLosesNothing(t *testing.T) {
	for name, pack := range map[string]func(c *camera, payloads [][]byte, at uint32) []rtp.Packet{
		"no markers": func(c *camera, payloads [][]byte, at uint32) []rtp.Packet { return c.packets(at, false, payloads...) },
		"probes of zeros": func(c *camera, payloads [][]byte, at uint32) []rtp.Packet {
			return append(c.packets(at, true, payloads...), c.packets(at, false, make([]byte, 200))...)
		},
	} {
		r := newResender(newCamera(t, 1, 1000), 1)
		for range 4 * group {
			units, at := r.shoot()
			r.frame(pack(r.camera, cut(units...), at))
			for range 4 {
				r.frame(nil)
			}
		}
		if r.asked > 1 { // the first frame shows how the sender packs
			t.Errorf("%s: asked for %d packets", name, r.asked)
		}
	}
}

func TestAPausedOriginDeliversNothingTwice(t *testing.T) {
	r := newResender(newCamera(t, 1, 200), 1)
	for n := range 3 * group {
		if n == group+2 {
			r.now = r.now.Add(longPause + 100*time.Millisecond)
		}
		units, at := r.shoot()
		clear(r.arrived) // as if repairs came by RTX
		r.frame(r.packets(at, true, cut(units...)...))
	}
	r.wantAllBut(group+2, 2*group)
}

func TestThePictureReturnsAfterAnOutageOfAnyNumberOfPackets(t *testing.T) {
	eachSlicing(t, func(t *testing.T, newRig rigMaker) {
		for _, lost := range []uint16{5000, 33_000, 50_000, 65_000} {
			r := newRig(t, 720)
			r.run(time.Second)
			r.lose = func(p *rtp.Packet) bool { return p.PayloadType != audioType }
			r.run(10 * time.Second)
			r.layers[0].number += lost - 1000
			r.lose = losing(0)
			r.run(3 * time.Second)
			if last := instantOf(r.frames[0][len(r.frames[0])-1]); last != r.newest() {
				t.Errorf("after %d packets: at frame %d of %d", lost, last, r.instant)
			}
		}
	})
}

// Nothing but the last slice's data differs from a whole picture of fewer slices.
func TestAPictureThatEndsEarlyWhereMarkersSayNothingIsDropped(t *testing.T) {
	for _, marks := range []string{"every slice", "none", "whole pictures"} {
		for _, victim := range []int{0, 5, group - 1, group} {
			for lacking := 1; lacking <= 3; lacking++ {
				c := newCamera(t, 4, 8000)
				for n := range 3*group + 1 {
					units, at := c.shoot()
					whole := len(units)
					if n == victim {
						units = units[:whole-lacking]
					}
					for i, unit := range units {
						c.send(at, marks == "every slice" || marks == "whole pictures" && i == whole-1, cut(unit)...)
					}
					c.wait()
				}
				if marks == "none" { // the last waits for another
					c.pictures = c.pictures[:3*group]
				}
				c.wantAllBut(victim, (victim/group+1)*group)
			}
		}
	}
}
