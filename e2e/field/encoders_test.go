package field

import (
	"bytes"
	"errors"
	"net/http"
	"regexp"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/client"
	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/synth"
)

func TestADeafEncoder(t *testing.T) {
	s := onShared(t)
	s.publish(`keyframes: {every: 8s, deaf: true}, layers: [{rate: 200kbit}]`)
	var screens []*screen
	for range 7 {
		screens = append(screens, s.watch(0))
		screens[len(screens)-1].awaitFirst()
		time.Sleep(1300 * time.Millisecond)
	}
	for _, v := range screens {
		v.awaitFresh(patience)
		v.neverStood(freeze)
	}
	s.awaitWarning("failover", patience)
}

func TestUnplayableSettingsAreNamed(t *testing.T) {
	t.Parallel()
	for warning, spoil := range map[string]func(units [][]byte) [][]byte{
		// A slice header that begins at macroblock 0 with slice_type 6.
		"B-frames": func([][]byte) [][]byte { return [][]byte{{0x01, 0x9e, 0x55, 0x80}} },
		// A recovery point, in place of a keyframe.
		"intra refresh": func(units [][]byte) [][]byte { return append([][]byte{{0x06, 0x06, 0x02, 0x0f, 0x44, 0x80}}, units...) },
	} {
		t.Run(warning, func(t *testing.T) {
			s := onShared(t)
			publisher, err := client.Publish(t.Context(), s.door+"/whip/"+s.broadcast+"/game", client.PublishOptions{Token: s.fleet.PublishToken})
			s.must(err)
			defer publisher.Close()
			video, err := synth.NewVideo(synth.VideoConfig{Stream: "game", Height: 90})
			s.must(err)
			sps, pps := video.ParameterSets()
			for frame := range uint32(120) {
				units, _ := video.Encode(synth.Shot{Frame: frame, Bytes: 500})
				if frame == 0 {
					units = append([][]byte{sps, pps}, units...)
				} else if frame%30 == 1 {
					units = spoil(units)
				}
				s.must(publisher.WriteVideo(client.Picture{Data: bytes.Join(append([][]byte{nil}, units...), []byte{0, 0, 1})}))
				time.Sleep(time.Second / 30)
			}
			s.awaitWarning(warning, time.Second)
		})
	}
}

func TestALateJoinerGetsTheCurrentParameterSets(t *testing.T) {
	t.Parallel()
	for _, mode := range []string{"sdp", "once"} {
		t.Run(mode, func(t *testing.T) {
			s := onShared(t)
			sender := s.publish(`parameter_sets: ` + mode + `, keyframes: {every: 1s}, layers: [{rate: 200kbit, height: 180}]`)
			early := s.watch(0)
			joinLate := func(height int) {
				changed := early.awaitFresh(longStall).Frame
				early.await("two more groups", patience, func(p picture) bool { return p.Frame > changed+60 })
				video, err := synth.NewVideo(synth.VideoConfig{Height: height})
				s.must(err)
				if sps, _ := video.ParameterSets(); !bytes.Contains(s.watch(0).awaitFirst().data, sps) {
					t.Errorf("the first keyframe lacks the SPS of a picture %d high", height)
				}
			}
			joinLate(180)
			if mode == "once" {
				s.must(sender.Resize(0, 90))
				joinLate(90)
			}
		})
	}
}

func TestAKeyframeThatLostASliceGoesNowhere(t *testing.T) {
	s := onShared(t)
	// Only keyframes have packets of over 1,100 bytes, and none comes on request.
	sender := s.publish(`slices: 4, cut: ffmpeg, repair: none, link: {},
		keyframes: {every: 3s, ratio: 40, deaf: true}, layers: [{rate: 100kbit}]`)
	v := s.watch(0)
	v.awaitFirst()
	s.must(sender.SetLink(link.Settings{Drop: []int{2}, DropOver: 1100, Only: link.Up}))
	s.await("the loss", patience, func() bool { return sender.Record().LinkDrops == 1 })
	broken := uint32(len(sender.Record().Layers[0].Keyframes)-1) * 90
	time.Sleep(time.Second)
	for _, v := range []*screen{s.watch(0), v} {
		v.await("the next keyframe", patience, func(p picture) bool { return p.Frame >= broken+90 })
		if slices.ContainsFunc(v.pictures("game"), func(p picture) bool { return p.Frame == broken }) {
			t.Errorf("keyframe %d was shown", broken)
		}
	}
	if skipped := v.skipped(); skipped != 90 {
		t.Errorf("%d frames were skipped, want the 90 of one group", skipped)
	}
}

func TestRepairOfTheTopLayerOnly(t *testing.T) {
	s := onShared(t)
	s.publish(`repair: top, link: {loss: 1%, only: up, delay: 10ms}, keyframes: {every: 1s}, layers: [{rate: 200kbit}, {rate: 600kbit}]`)
	low, top := s.watch(0), s.watch(1)
	top.awaitLayer(1)
	settled := len(top.pictures("game")) - 1 // it began on the low layer, which may skip
	s.await("the low layer to skip", 2*patience, func() bool { return low.skipped() > 0 })
	s.awaitWarning("retransmission", 2*patience)
	metric := regexp.MustCompile(`(?m)^spillway_sender_skipped_frames_total\{layer="0",stream="` + s.broadcast + `/game"\} [1-9]`)
	if !metric.MatchString(s.get(s.fleet.Nodes[0].Admin + "/metrics")) {
		t.Error("no metric shows the skipped frames")
	}
	shown := top.pictures("game")[settled:]
	for i, p := range shown[1:] {
		if p.Layer != 1 || p.Frame != shown[i].Frame+1 {
			t.Errorf("on the top layer, %+v followed %+v", p.Truth, shown[i].Truth)
		}
	}
	top.neverStood(longStall)
	low.neverStood(longStall)
}

func TestASenderLikeFFmpeg(t *testing.T) {
	s := onShared(t)
	s.publish(`counter_mode: true, cut: ffmpeg, audio: 64kbit, keyframes: {deaf: true}, layers: [{rate: 500kbit}]`)
	s.watch(0).awaitFirst()
	_, err := client.Publish(t.Context(), s.door+"/whip/"+s.broadcast+"/game", client.PublishOptions{Wait: true})
	if refusal, ok := errors.AsType[*client.RefusedError](err); !ok || refusal.Status != http.StatusUnauthorized {
		t.Errorf("publishing without a token: %v", err)
	}
}

func TestAnEncoderThatCrashesAndComesBack(t *testing.T) {
	s := onShared(t)
	sender := s.publish(`audio: 32kbit, layers: [{rate: 60kbit}, {rate: 120kbit}]`)
	v := s.watch(1)
	v.awaitLayer(1)
	sender.Restart(time.Second, false)
	v.await("the new publication", time.Second+longStall, func(p picture) bool { return p.Publication == 2 })
	time.Sleep(time.Minute) // past any time-out of the old session
	if p := v.awaitFresh(freeze); p.Publication != 2 || p.Layer != 1 {
		t.Errorf("the viewer ended on layer %d of publication %d", p.Layer, p.Publication)
	}
	v.neverStood(time.Second + longStall)
	v.neverMoved()
}

func TestAnEncoderThatPauses(t *testing.T) {
	s := onShared(t)
	sender := s.publish(`audio: 32kbit, layers: [{rate: 60kbit}, {rate: 120kbit}]`)
	v := s.watch(1)
	v.awaitLayer(1)
	for _, pause := range []time.Duration{time.Second, 12 * time.Second} {
		sender.SetPaused(true)
		time.Sleep(pause)
		sender.SetPaused(false)
		if p := v.awaitFresh(longStall); p.Publication != 1 {
			t.Errorf("a pause of %v cost the sender its session", pause)
		}
	}
	v.neverMoved()
}

func TestAViewerWhoComesEarly(t *testing.T) {
	s := onShared(t)
	_, err := s.dial("/game", client.WatchOptions{})
	if refusal, ok := errors.AsType[*client.RefusedError](err); !ok || refusal.Reason != "not-live" || refusal.RetryAfter == 0 {
		t.Errorf("watching before the sender: %v", err)
	}
	s.publish(`layers: [{rate: 60kbit}]`)
	v := s.watchWith("?streams=game,cam1", client.WatchOptions{})
	v.awaitFirst()
	s.publish(`stream: cam1, layers: [{rate: 60kbit}]`)
	s.await("the late stream", firstFrame, func() bool { return len(v.pictures("cam1")) > 0 })
	v.neverMoved()
}
