//go:build e2e

package encoders

import (
	"os/exec"
	"testing"
	"time"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/lab/link"
)

// With a keyframe only every 100 s, the stream is healthy only if the encoder is seen to obey requests.
func TestGStreamerPlays(t *testing.T) {
	t.Parallel()
	for _, codec := range []string{"vp8", "h264"} {
		t.Run(codec, func(t *testing.T) {
			t.Parallel()
			front := uplink(t)
			cmd := withToken(exec.Command(webrtcbin, endpoint(t, front.URL(), "whip"), codec))
			cmd.Env = append(cmd.Env, "KEYFRAME_FRAMES=3000")
			publish(t, cmd)
			wantPlays(t)
			front.Set(lossy)
			wantPlays(t)
			wantHealthy(t)
			if sender := senderOf(t); sender.RequestsPassed == 0 || sender.Repairs == 0 {
				t.Errorf("%d keyframe requests and %d repairs", sender.RequestsPassed, sender.Repairs)
			}
		})
	}
}

const simulcast = "../../examples/gstreamer/simulcast.py"

func TestGStreamerPlaysInThreeLayers(t *testing.T) {
	t.Parallel()
	front := uplink(t)
	publish(t, withToken(exec.Command(simulcast, endpoint(t, front.URL(), "whip"))))
	front.Set(lossy)
	viewers := []*client.Viewer{join(t, 0), join(t, 1), join(t, 2)}
	for _, viewer := range viewers {
		decode(t, watch(t, viewer))
	}
	sender := senderOf(t)
	if len(sender.Layers) != 3 || sender.Layers[0].Height != 90 || sender.Layers[2].Height != 360 || len(sender.Warnings) > 0 || sender.Repairs == 0 {
		t.Errorf("the operator sees %+v", sender)
	}
}

// The origin would take it for live, and viewers who have seen it from another session would see it again.
func TestGStreamerThatHasWaitedForAnOriginSendsNoMediaFromTheWait(t *testing.T) {
	t.Parallel()
	const refusals = 12 // a second apart
	waiting, offers := refusing(t, refusals)
	front := testkit.Must(link.ListenFront(link.FrontConfig{Server: waiting.URL}))
	t.Cleanup(front.Close)
	run(t, withToken(exec.Command(simulcast, endpoint(t, front.URL(), "whip"))))
	var granted time.Time
	if !eventually(patience+refusals*time.Second, func() bool { granted = time.Now(); return offers.Load() > refusals }) {
		t.Fatalf("it made %d offers", offers.Load())
	}
	if !eventually(patience, func() bool { return len(senderOf(t).Layers) == 3 }) {
		t.Fatal("its layers never reached the origin")
	}
	time.Sleep(2 * time.Second)
	first, firstAt := front.Counters().Up.Packets, time.Now()
	time.Sleep(4 * time.Second)
	perPacket := time.Since(firstAt) / time.Duration(max(front.Counters().Up.Packets-first, 1))
	if sent, took := time.Duration(first)*perPacket, firstAt.Sub(granted); sent > took+refusals*time.Second/2 {
		t.Errorf("it sent %v of media in its first %v", sent, took)
	}
	decode(t, watch(t, join(t)))
}
