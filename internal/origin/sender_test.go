package origin

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"spillway.example/spillway/internal/cascade/election"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/origin/keyframe"
	"spillway.example/spillway/internal/rtc/offer"
)

func losing(percent int) func(*rtp.Packet) bool {
	random := rand.New(rand.NewPCG(1, 2))
	return func(*rtp.Packet) bool { return random.IntN(100) < percent }
}

func TestBrowserSimulcastOverALossyUplink(t *testing.T) {
	eachSlicing(t, func(t *testing.T, newRig rigMaker) {
		r := newRig(t, 360, 720, 180)
		r.lose = losing(3)
		r.run(20 * time.Second)
		r.wantComplete(0, 1, 2)
		r.wantProblems()

		stats := r.sender.snapshot.Load()
		var names []string
		for _, l := range stats.Layers {
			names = append(names, l.Name)
		}
		if !slices.Equal(names, []string{"x", "z", "y"}) || stats.Layers[2].Width != 1280 || stats.Repairs == 0 || len(r.requests) > 0 {
			t.Errorf("%d requests; stats %+v", len(r.requests), stats)
		}
		if audio := len(r.frames[media.Audio]); audio < 900 {
			t.Errorf("%d audio frames of %d", audio, r.instant)
		}
	})
}

func TestFeedbackCoversEveryPacket(t *testing.T) {
	eachSlicing(t, func(t *testing.T, newRig rigMaker) {
		r := newRig(t, 720)
		r.run(2 * time.Second)
		r.transmit(rtp.Header{PayloadType: rtxType}, nil) // a bandwidth probe
		sent := int(r.ccNumber)
		r.run(100 * time.Millisecond)
		acknowledged := 0
		for _, packet := range only[*rtcp.TransportLayerCC](r.feedback) {
			acknowledged += len(packet.RecvDeltas)
		}
		if acknowledged < sent || acknowledged > int(r.ccNumber) {
			t.Errorf("transport-cc acknowledged %d packets of %d", acknowledged, sent)
		}
		if !slices.ContainsFunc(only[*rtcp.ReceiverReport](r.feedback), func(report *rtcp.ReceiverReport) bool {
			return len(report.Reports) == 2 && report.Reports[0].LastSenderReport != 0
		}) {
			t.Error("no receiver report lets the sender measure the round trip")
		}
	})
}

func TestLayersWithoutRIDs(t *testing.T) {
	eachSlicing(t, func(t *testing.T, newRig rigMaker) {
		for name, c := range map[string]struct {
			heights []int
			ssrcs   []offer.SSRCPair
		}{
			"a SIM group":        {[]int{720, 180}, []offer.SSRCPair{{SSRC: 1, RTXSSRC: 101}, {SSRC: 2, RTXSSRC: 102}}},
			"unsignalled":        {[]int{720}, nil},
			"signalled, wrongly": {[]int{720}, []offer.SSRCPair{{SSRC: 999}}},
		} {
			t.Run(name, func(t *testing.T) {
				r := newRig(t, c.heights...)
				r.offered.Video.RIDs, r.offered.Video.SSRCs, r.ridFrames, r.lose = nil, c.ssrcs, 0, losing(3)
				r.run(5 * time.Second)
				for slot, height := range c.heights {
					if r.wantComplete(media.TrackID(slot)); int(r.frames[slot][0].Height) != height {
						t.Errorf("layer %d is %d high", slot, r.frames[slot][0].Height)
					}
				}
			})
		}
	})
}

// OBS announces one SSRC, names its layers 0 (the top), 1 and 2, runs them on one RTP clock,
// reports on only one, resends without RTX and only on its top layer, and ignores keyframe requests.
func TestOBSSimulcast(t *testing.T) {
	eachSlicing(t, func(t *testing.T, newRig rigMaker) {
		r := newRig(t, 720, 360, 180)
		video := r.offered.Video
		video.RIDs, video.SSRCs = []string{"0", "1", "2"}, []offer.SSRCPair{{SSRC: 1}}
		video.RTXPayloadType, video.Feedback = 0, offer.NACK|offer.PLI
		for i, l := range r.layers {
			l.rid, l.base, l.number, l.repairs = video.RIDs[i], 0, 0, i == 0
		}
		r.obeys, r.ridFrames = false, 1<<30
		r.reports = func(instant int, l *layer) bool { return instant%50 == 49 && (l == nil || l == r.layers[2]) }
		r.run(100 * time.Millisecond)
		r.wantComplete(0, 1, 2)

		r.lose = losing(1)
		r.run(5 * time.Second)
		r.wantProblems(NoRepair, NoRepair)
		r.run(25 * time.Second)
		r.wantComplete(0)
		for _, l := range r.sender.snapshot.Load().Layers[:2] {
			if l.Lost == 0 || l.Skipped == 0 || l.Keyframes < 10 {
				t.Errorf("a lower layer: %+v", l)
			}
		}
	})
}

// ffmpeg takes only a NACK that stands alone, and reads one datagram for each frame that it sends.
func TestFFmpegGetsBareNACKsAndLittleElse(t *testing.T) {
	eachSlicing(t, func(t *testing.T, newRig rigMaker) {
		r := newRig(t, 720)
		video := r.offered.Video
		video.Feedback, video.ReducedSize, video.Extensions, r.offered.Audio.Extensions = offer.NACK, true, offer.Extensions{}, offer.Extensions{}
		r.lose = losing(3)
		r.run(10 * time.Second)
		r.wantComplete(0)
		if reports := len(only[*rtcp.ReceiverReport](r.feedback)); reports != 2 {
			t.Errorf("%d receiver reports in 10 s", reports)
		}
	})
}

func TestParameterSetsOnlyInTheSDP(t *testing.T) {
	eachSlicing(t, func(t *testing.T, newRig rigMaker) {
		r := newRig(t, 360)
		r.inBand, r.offered.Video.ParameterSets = false, setsFor(360)
		r.run(3 * time.Second)
		r.wantComplete(0)
		if late := r.frames[0][100]; !late.Preamble || late.Height != 360 {
			t.Errorf("a later keyframe: preamble %v, height %d", late.Preamble, late.Height)
		}
	})
}

func TestLostLastPacketIsRepairedWithoutAnotherFrame(t *testing.T) {
	eachSlicing(t, func(t *testing.T, newRig rigMaker) {
		r := newRig(t, 720)
		r.run(time.Second)
		r.lose = func(p *rtp.Packet) bool { return p.Marker && p.PayloadType == videoType }
		r.run(frameTime)
		r.layers[0].stopped = true
		sent := r.instant
		if r.run(tailWait + 2*tickEvery); r.oneSlice {
			r.run(60 * time.Millisecond) // of silence, after which its marker is believed
		}
		if len(r.frames[0]) != sent {
			t.Errorf("%d frames of %d", len(r.frames[0]), sent)
		}
	})
}

func TestBrokenChainAsksForAKeyframe(t *testing.T) {
	eachSlicing(t, func(t *testing.T, newRig rigMaker) {
		for _, feedback := range []offer.Feedback{browserFeedback, offer.FIR} {
			r := newRig(t, 720)
			r.keyEvery, r.layers[0].repairs, r.offered.Video.Feedback = 5000, false, feedback
			r.run(2500 * time.Millisecond)
			r.layers[0].number++
			r.run(time.Second)
			plis, firs := len(only[*rtcp.PictureLossIndication](r.feedback)), len(only[*rtcp.FullIntraRequest](r.feedback))
			if last := instantOf(r.frames[0][len(r.frames[0])-1]); plis+firs != 1 || (firs == 1) != (feedback == offer.FIR) || last != r.newest() {
				t.Errorf("%d PLIs, %d FIRs; at frame %d of %d", plis, firs, last, r.instant)
			}
		}
	})
}

func TestStormAndOwnNeedsShareTheGate(t *testing.T) {
	eachSlicing(t, func(t *testing.T, newRig rigMaker) {
		r := newRig(t, 180, 360, 720)
		r.keyEvery, r.wanted, r.lose, r.layers[0].repairs = 5000, 0b110, losing(2), false
		r.run(10*keyframe.Window + time.Second)
		if len(r.requests) != 10 {
			t.Errorf("%d requests in ten windows", len(r.requests))
		}
	})
}

func TestBacklogIsDiscardedAfterAPause(t *testing.T) {
	eachSlicing(t, func(t *testing.T, newRig rigMaker) {
		r := newRig(t, 720)
		r.run(3 * time.Second)
		before := len(r.frames[0])
		r.now = r.now.Add(10 * time.Second)
		woke, live := r.now, r.instant+500
		r.wanted = 1
		r.run(3 * time.Second)
		if first := r.frames[0][before]; instantOf(first) < live || !first.Key {
			t.Errorf("frame %d was sent after waking at frame %d", instantOf(first), live)
		}
		if r.requests[0].Sub(woke) < keyframe.Window || len(only[*rtcp.TransportLayerNack](r.feedback)) > 2 {
			t.Errorf("first request %v after waking; %d NACKs", r.requests[0].Sub(woke), len(only[*rtcp.TransportLayerNack](r.feedback)))
		}
	})
}

// The sender may have gone to another origin meanwhile, whose epoch a stale keyframe would beat.
func TestAPauseDuringTheHandshakeDiscardsTheFirstKeyframe(t *testing.T) {
	eachSlicing(t, func(t *testing.T, newRig rigMaker) {
		r := newRig(t, 720)
		r.paused = 2 * time.Second
		if r.run(backlogTime); len(r.frames[0]) > 0 {
			t.Errorf("%d frames of the backlog went out", len(r.frames[0]))
		}
		if r.run(3 * time.Second); len(r.frames[0]) == 0 {
			t.Error("a sender that had stayed never went live")
		}
	})
}

func TestShortPauseLosesNothing(t *testing.T) {
	eachSlicing(t, func(t *testing.T, newRig rigMaker) {
		r := newRig(t, 720)
		r.run(3 * time.Second)
		r.now = r.now.Add(500 * time.Millisecond)
		r.run(time.Second)
		r.wantComplete(0)
	})
}

func TestEvenAShortPauseIsFollowedByAQuietWindow(t *testing.T) {
	eachSlicing(t, func(t *testing.T, newRig rigMaker) {
		r := newRig(t, 720)
		r.run(2500 * time.Millisecond)
		r.now = r.now.Add(300 * time.Millisecond)
		r.wanted = 1
		if r.run(2 * time.Second); len(r.requests) > 0 {
			t.Errorf("%d requests", len(r.requests))
		}
	})
}

func TestAStandbyIsNotAskedEvenForItsOwnLosses(t *testing.T) {
	eachSlicing(t, func(t *testing.T, newRig rigMaker) {
		r := newRig(t, 720)
		r.keyEvery, r.wanted, r.lose, r.layers[0].repairs = 5000, 1, losing(2), false
		r.askFrom = r.now.Add(8 * time.Second)
		if r.run(9 * time.Second); len(r.requests) != 1 || r.requests[0] != r.askFrom {
			t.Errorf("asked at %v, and might from %v", r.requests, r.askFrom)
		}
	})
}

func TestSoundAloneIsCarried(t *testing.T) {
	eachSlicing(t, func(t *testing.T, newRig rigMaker) {
		r := newRig(t)
		r.offered.Video = nil
		r.run(6 * time.Second)
		if got, reports := len(r.frames[media.Audio]), len(only[*rtcp.ReceiverReport](r.feedback)); got != r.instant || reports < 60 {
			t.Errorf("%d packets of %d, and %d reports", got, r.instant, reports)
		}
		r.wantProblems()
	})
}

func TestNewSSRCTakesOverASilentLayer(t *testing.T) {
	eachSlicing(t, func(t *testing.T, newRig rigMaker) {
		r := newRig(t, 720)
		r.run(time.Second)
		l := r.layers[0]
		l.ssrc, l.number, l.base = 77, 30_000, 5
		r.run(4 * time.Second)
		if last := r.frames[0][len(r.frames[0])-1]; instantOf(last) != r.newest() {
			t.Errorf("at frame %d of %d", instantOf(last), r.instant)
		}
	})
}

func TestReasonsToClose(t *testing.T) {
	eachSlicing(t, func(t *testing.T, newRig rigMaker) {
		r := newRig(t, 720)
		r.run(time.Second)
		r.end = election.ErrSuperseded
		if r.run(tickEvery); !errors.Is(r.closed, election.ErrSuperseded) {
			t.Errorf("superseded: closed with %v", r.closed)
		}

		r = newRig(t, 720)
		r.keyEvery, r.keySize = 1, 150_000
		if r.run(6 * time.Second); !errors.Is(r.closed, errTooFast) {
			t.Errorf("at 60 Mbit/s: closed with %v", r.closed)
		}
	})
}

func TestWarningsComeWithinFiveSeconds(t *testing.T) {
	eachSlicing(t, func(t *testing.T, newRig rigMaker) {
		recoveryPoint := []byte{0x06, 6, 1, 0xc4, 0x80, 0, 0, 0, 1, 0x41, 0x9a} // an SEI, then the slice
		for name, c := range map[string]struct {
			set  func(*rig)
			want []Problem
		}{
			"keyframes only when asked": {func(r *rig) { r.keyEvery = 5000 }, nil},
			"deaf, short period":        {func(r *rig) { r.obeys, r.wanted = false, 1 }, nil},
			"deaf, long period":         {func(r *rig) { r.obeys, r.keyEvery = false, 400 }, []Problem{IgnoresRequests}},
			"takes no requests":         {func(r *rig) { r.obeys, r.keyEvery, r.offered.Video.Feedback = false, 400, offer.NACK }, []Problem{IgnoresRequests}},
			"B-frames":                  {func(r *rig) { r.deltaHead = []byte{0x01, 0x9e} }, []Problem{BFrames}},
			"intra refresh":             {func(r *rig) { r.obeys, r.keyEvery, r.deltaHead = false, 5000, recoveryPoint }, []Problem{NoKeyframes}},
			"never an IDR":              {func(r *rig) { r.obeys, r.keyEvery, r.instant = false, 5000, 1 }, []Problem{NoKeyframes}},
			"no parameter sets":         {func(r *rig) { r.inBand = false }, []Problem{BadFrames, NoKeyframes}},
			"4:2:2":                     {func(r *rig) { r.layers[0].height = 482 }, []Problem{PixelFormat}},
			"10-bit":                    {func(r *rig) { r.layers[0].height = 240 }, []Problem{PixelFormat}},
			"huge keyframes":            {func(r *rig) { r.keySize = 300_000 }, []Problem{HugeKeyframes}},
			"no reports":                {func(r *rig) { r.reports = func(int, *layer) bool { return false } }, []Problem{NoSenderReports}},
		} {
			t.Run(name, func(t *testing.T) {
				r := newRig(t, 720)
				c.set(r)
				r.run(5 * time.Second)
				r.wantProblems(c.want...)
			})
		}
	})
}

func TestOversizedFrameIsDroppedWithItsChain(t *testing.T) {
	eachSlicing(t, func(t *testing.T, newRig rigMaker) {
		r := newRig(t, 720)
		r.run(time.Second)
		r.keySize = 3_000_000
		r.run(1100 * time.Millisecond)
		r.keySize = 5000
		r.run(2 * time.Second)
		if next := r.frames[0][100]; !next.Key || instantOf(next) <= 100 {
			t.Errorf("frame %d followed frame 99", instantOf(next))
		}
	})
}

// Whatever a sender's packets hold, the origin must survive them and keep positions rising.
func FuzzPackets(f *testing.F) {
	f.Add([]byte{0x80, videoType, 0xff, 0xf0, 0, 0, 0, 0, 0, 0, 0, 1, 0x78, 0, 9}, []byte{0x80, 200, 0, 6, 0, 0, 0, 1})
	f.Add([]byte{0x80, audioType, 0, 5, 9, 9, 9, 9, 0, 0, 0, audioSSRC, 0xfc}, []byte{})
	f.Fuzz(func(t *testing.T, packet, compound []byte) {
		r := newRig(t, 180, 720)
		r.oneSlice = len(packet)%2 == 0
		r.reports = func(int, *layer) bool { return true }
		r.run(100 * time.Millisecond)
		r.sender.receiveRTCP(r.now, compound)
		var p rtp.Packet
		if p.Unmarshal(packet) == nil {
			r.sender.receiveRTP(r.now, &p.Header, p.Payload)
		}
		if err := r.sender.tick(r.now, r); err != nil {
			t.Error(err)
		}
	})
}

func TestTheSecondAnsweredCodecMayBeTheOneSent(t *testing.T) {
	eachSlicing(t, func(t *testing.T, newRig rigMaker) {
		r := newRig(t, 180, 360)
		r.offered.Video, r.offered.OtherVideo = new(*r.offered.Video), r.offered.Video
		r.offered.Video.Format = offer.Format{Codec: media.VP8, PayloadType: 120}
		r.run(3 * time.Second)
		r.wantComplete(0, 1)
		if got := r.sender.snapshot.Load().Codec; got != media.H264 {
			t.Errorf("the codec is shown as %v", got)
		}
	})
}

func TestNoRequestFollowsOneThatMayStillBeOnItsWay(t *testing.T) {
	r := newRig(t, 720)
	r.answersChecks, r.keyEvery, r.wanted = true, 10_000, 1
	r.run(5 * time.Second)
	r.answersChecks, r.obeys, r.requests = false, false, nil
	r.run(12 * time.Second)
	r.answersChecks = true
	if r.run(2 * time.Second); len(r.requests) != 1 {
		t.Errorf("%d requests arrive within 2 s", len(r.requests))
	}
	if r.run(time.Second); len(r.requests) != 2 {
		t.Error("it is not asked again")
	}
}

func TestASenderWhoseAnswersAreLostIsNotSaidToIgnoreRequests(t *testing.T) {
	r := newRig(t, 720)
	r.keyEvery, r.wanted = 10_000, 1
	r.run(time.Second)
	r.lose = func(p *rtp.Packet) bool {
		return p.PayloadType == rtxType || p.PayloadType == videoType && avc.BeginsKey(p.Payload)
	}
	for range 100 {
		if r.run(100 * time.Millisecond); !r.sender.askable() {
			t.Fatalf("after %d requests it is taken to ignore them", len(r.requests))
		}
	}
	if len(r.requests) < 2 {
		t.Errorf("it was asked %d times", len(r.requests))
	}
}

func TestSoundGoesOnWithoutAPictureThatHasNotBegun(t *testing.T) {
	r := newRig(t, 180, 720)
	r.lose = func(p *rtp.Packet) bool { return p.PayloadType != audioType }
	r.ridFrames = 1000
	if r.run(5 * time.Second); len(r.frames[media.Audio]) < 150 {
		t.Fatalf("%d frames of sound in 5 s", len(r.frames[media.Audio]))
	}
	r.lose = losing(0)
	r.run(6 * time.Second)
	sound := r.frames[media.Audio]
	for _, pictures := range r.frames[:2] {
		if len(pictures) < 100 || (pictures[len(pictures)-1].Position-sound[len(sound)-1].Position).Duration().Abs() > 2*frameTime {
			t.Errorf("%d pictures followed, or they are out of step with the sound", len(pictures))
		}
	}
}
