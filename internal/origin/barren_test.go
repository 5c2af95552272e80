package origin

import (
	"strings"
	"testing"
	"time"

	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/offer"
)

// rewriting returns a path that changes each video packet's header.
func (r *rig) rewriting(change func(*rtp.Header)) func(*rtp.Packet) bool {
	return func(p *rtp.Packet) bool {
		if p.PayloadType == videoType {
			change(&p.Header)
		}
		r.sender.receiveRTP(r.now, &p.Header, p.Payload)
		return true
	}
}

func TestASessionWhosePacketsGiveNoFrameEndsWithTheReason(t *testing.T) {
	eachSlicing(t, func(t *testing.T, newRig rigMaker) {
		for name, c := range map[string]struct {
			change func(*rig)
			within time.Duration
			reason string
		}{
			"another codec":             {func(r *rig) { r.lose = r.rewriting(func(h *rtp.Header) { h.PayloadType = 120 }) }, 4 * time.Second, "payload type has changed to 120"},
			"layers of no offer":        {func(r *rig) { r.lose = r.rewriting(func(h *rtp.Header) { h.SSRC += 1000 }) }, 4 * time.Second, "no layer of the offer"},
			"slices that make no sense": {func(r *rig) { r.keyEvery, r.obeys, r.deltaHead = 1<<20, false, []byte{0x41, 0x80, 0x01} }, 11 * time.Second, "slice header"},
			"no keyframe ever again":    {func(r *rig) { r.keyEvery, r.obeys = 1<<20, false; r.layers[0].number++; r.layers[1].number++ }, 122 * time.Second, "keyframe"},
		} {
			t.Run(name, func(t *testing.T) {
				r := newRig(t, 180, 360)
				r.run(time.Second)
				c.change(r)
				r.run(c.within)
				if refusal := signal.AsRefusal(r.closed); refusal == nil || refusal.Reason.RetryAfter() == 0 || !strings.Contains(refusal.Detail, c.reason) {
					t.Errorf("closed with %v", r.closed)
				}
			})
		}
	})
}

func TestASessionThatMayYetGiveAFrameStays(t *testing.T) {
	testkit.Slow(t)
	eachSlicing(t, func(t *testing.T, newRig rigMaker) {
		for name, change := range map[string]func(*rig){
			"the picture stands still": func(r *rig) { r.layers[0].stopped, r.layers[1].stopped = true, true },
			"it does so, with filler": func(r *rig) {
				r.lose = func(p *rtp.Packet) bool {
					if p.PayloadType == videoType {
						p.Payload = []byte{12, 0xff, 0x80}
					}
					r.sender.receiveRTP(r.now, &p.Header, p.Payload)
					return true
				}
			},
			"a long wait for a keyframe": func(r *rig) {
				r.keyEvery, r.obeys = 3000, false
				r.layers[0].number++
				r.layers[1].number++
			},
			"a standby that is not asked for one": func(r *rig) {
				r.keyEvery, r.askFrom = 1<<20, mono.Never
				r.layers[0].number++
				r.layers[1].number++
			},
			"one layer changes its codec": func(r *rig) {
				r.lose = r.rewriting(func(h *rtp.Header) { h.PayloadType += uint8(h.SSRC-1) * 20 })
			},
		} {
			r := newRig(t, 180, 360)
			r.run(time.Second)
			change(r)
			if r.run(keylessLimit + 5*time.Second); r.closed != nil {
				t.Errorf("%s: closed after %v with %v", name, r.now.Sub(mono.Start), r.closed)
			}
		}
	})
}

func TestPictureAndSoundMayShareAPayloadType(t *testing.T) {
	eachSlicing(t, func(t *testing.T, newRig rigMaker) {
		r := newRig(t, 360)
		r.offered.Audio.PayloadType, r.offered.Audio.SSRCs = videoType, []offer.SSRCPair{{SSRC: audioSSRC}}
		r.run(3 * time.Second)
		if r.wantComplete(0); len(r.frames[media.Audio]) < r.instant-25 {
			t.Errorf("%d packets of sound, of %d", len(r.frames[media.Audio]), r.instant)
		}
	})
}
