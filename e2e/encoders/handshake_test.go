//go:build e2e

package encoders

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/lab/link"
)

var sweep = flag.Bool("sweep", false, "lose each packet of each encoder's handshake in turn, at three round trips; takes a quarter of an hour")

// connecting starts each encoder that has a handshake of its own.
var connecting = map[string]func(t *testing.T, door string) *exec.Cmd{
	"ffmpeg": func(t *testing.T, door string) *exec.Cmd {
		return ffmpeg(t, door, fleet.PublishToken, picture, x264, "-s 160x90 -b:v 100k")
	},
	"ffmpeg-active": func(t *testing.T, door string) *exec.Cmd {
		return ffmpeg(t, door, fleet.PublishToken, picture, x264, "-s 160x90 -b:v 100k -whip_flags dtls_active")
	},
	"gstreamer": func(t *testing.T, door string) *exec.Cmd {
		return withToken(exec.Command("./webrtcbin.py", endpoint(t, door, "whip")))
	},
	"libdatachannel": func(t *testing.T, door string) *exec.Cmd {
		return withToken(exec.Command("node", "libdatachannel.js", endpoint(t, door, "whip")))
	},
}

func withToken(cmd *exec.Cmd) *exec.Cmd {
	cmd.Env = append(os.Environ(), "WHIP_TOKEN="+fleet.PublishToken)
	return cmd
}

// setUp is an encoder's way to the origin: a round trip, and the one packet that is lost, if any.
type setUp struct {
	encoder   string
	roundTrip time.Duration
	direction link.Direction
	lost      int
}

func setUps() []setUp {
	const near, far = 40 * time.Millisecond, 500 * time.Millisecond
	if !*sweep {
		return []setUp{{"ffmpeg", far, link.Up, 0}, {"ffmpeg", near, link.Up, 3}, {"ffmpeg-active", far, link.Up, 0}, {"libdatachannel", far, link.Up, 0}}
	}
	var all []setUp
	for encoder := range connecting {
		for _, roundTrip := range []time.Duration{near, 160 * time.Millisecond, far} {
			all = append(all, setUp{encoder, roundTrip, link.Up, 0})
			for lost := 1; lost <= 12; lost++ {
				all = append(all, setUp{encoder, roundTrip, link.Up, lost}, setUp{encoder, roundTrip, link.Down, lost})
			}
		}
	}
	return all
}

func TestEncodersConnectFromAfarAndThroughLoss(t *testing.T) {
	t.Parallel()
	for _, s := range setUps() {
		t.Run(fmt.Sprintf("%s-%v-%v-%d", s.encoder, s.roundTrip, s.direction, s.lost), func(t *testing.T) {
			t.Parallel()
			front, settings := uplink(t), link.Settings{Delay: s.roundTrip / 2, Only: s.direction}
			if s.lost > 0 {
				settings.Drop = []int{s.lost}
			}
			front.Set(settings)
			if s == (setUp{"ffmpeg-active", s.roundTrip, link.Up, 1}) {
				// It never sends a second check, and its hello names no session. It must exit, to be started again.
				if output, err := connecting[s.encoder](t, front.URL()).CombinedOutput(); err == nil {
					t.Errorf("ffmpeg reports no failure:\n%s", output)
				}
				return
			}
			publish(t, connecting[s.encoder](t, front.URL()))
			wantPlays(t)
		})
	}
}

func TestFFmpegConnectsThoughItsOnlyCheckIsLost(t *testing.T) {
	t.Parallel()
	if testkit.ExpectFailure(t, `ffmpeg has not connected`) {
		return
	}
	front := uplink(t)
	front.Set(link.Settings{Delay: 20 * time.Millisecond, Only: link.Up, Drop: []int{1}})
	encoder := testkit.Must(start(connecting["ffmpeg-active"](t, front.URL())))
	defer encoder.stop()
	if !eventually(10*time.Second, func() bool { return len(senderOf(t).Layers) > 0 }) {
		t.Error("ffmpeg has not connected")
	}
}

func TestFFmpegPlaysOnAfterOurLastFlightCameTwice(t *testing.T) {
	t.Parallel()
	for _, encoder := range []string{"ffmpeg", "ffmpeg-active"} {
		t.Run(encoder+"-twice", func(t *testing.T) {
			t.Parallel()
			front := uplink(t)
			front.Set(link.Settings{Delay: 20 * time.Millisecond, Duplicate: 1, Only: link.Down})
			publish(t, connecting[encoder](t, front.URL()))
			front.Set(link.Settings{})
			time.Sleep(6 * time.Second)
			if sender := senderOf(t); len(sender.Layers) == 0 || sender.Layers[0].Bitrate < 30_000 {
				t.Errorf("ffmpeg has stalled: %+v", sender)
			}
		})
	}
}

func TestFFmpegSoonLearnsThatItsSessionHasEnded(t *testing.T) {
	t.Parallel()
	if testkit.ExpectFailure(t, `the replaced ffmpeg is still sending`) {
		return
	}
	replaced := publish(t, connecting["ffmpeg"](t, door()))
	first := senderOf(t).Address
	publish(t, connecting["ffmpeg"](t, door()))
	if !eventually(patience, func() bool { return len(sendersOf(t)) == 1 && senderOf(t).Address != first }) {
		t.Fatalf("the first session stays: %+v", sendersOf(t))
	}
	select {
	case <-replaced.exited:
	case <-time.After(5 * time.Second):
		t.Error("the replaced ffmpeg is still sending")
	}
}
