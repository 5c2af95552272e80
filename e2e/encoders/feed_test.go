//go:build e2e

package encoders

import (
	"context"
	"fmt"
	"net"
	"os/exec"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/lab/link"
)

const feed = "../../examples/gstreamer/feed.py"

func freePort(t *testing.T) int {
	t.Helper()
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	return listener.Addr().(*net.TCPAddr).Port
}

// run keeps a program going until the test ends.
func run(t *testing.T, cmd *exec.Cmd) {
	t.Helper()
	p := testkit.Must(start(cmd))
	t.Cleanup(func() {
		if output := p.stop(); t.Failed() {
			t.Logf("%s:\n%s", cmd.Args[0], output)
		}
	})
}

// hardware returns a stand-in for a hardware encoder, which sends H.264 and AAC and keeps calling until it is answered.
func hardware(muxer, sink string) *exec.Cmd {
	return exec.Command("sh", "-c", `trap 'kill $!; exit' INT; while :; do gst-launch-1.0 -q `+muxer+` name=mux ! `+sink+
		` videotestsrc is-live=true horizontal-speed=4 ! video/x-raw,width=640,height=360,framerate=30/1 ! openh264enc bitrate=2000000 gop-size=30 ! h264parse ! queue ! mux.`+
		` audiotestsrc is-live=true ! audio/x-raw,rate=48000,channels=2 ! avenc_aac ! aacparse ! queue ! mux. & wait $!; sleep 0.2; done`)
}

func TestAHardwareFeedBecomesThreeLayers(t *testing.T) {
	t.Parallel()
	for name, connect := range map[string]func(t *testing.T, port int, feed func(source string) *exec.Cmd) *exec.Cmd{
		"srt": func(t *testing.T, port int, feed func(string) *exec.Cmd) *exec.Cmd {
			run(t, hardware("mpegtsmux alignment=7", fmt.Sprintf("srtsink uri=srt://127.0.0.1:%d?mode=caller", port)))
			return feed(fmt.Sprintf("srt://127.0.0.1:%d?mode=listener", port))
		},
		"rtmp": func(t *testing.T, port int, feed func(string) *exec.Cmd) *exec.Cmd {
			address := fmt.Sprintf("rtmp://127.0.0.1:%d/live/game", port)
			run(t, hardware("flvmux streamable=true", "rtmp2sink location="+address))
			return feed(address)
		},
	} {
		t.Run(name, func(t *testing.T) {
			front := uplink(t)
			publish(t, connect(t, freePort(t), func(source string) *exec.Cmd {
				return withToken(exec.Command(feed, source, endpoint(t, front.URL(), "whip"), "--layers", "90:100", "180:300", "360:800"))
			}))
			front.Set(lossy)
			viewers := []*client.Viewer{join(t, 0), join(t, 1), join(t, 2)}
			for _, viewer := range viewers {
				decode(t, watch(t, viewer))
			}
			sender := senderOf(t)
			if len(sender.Layers) != 3 || sender.Layers[0].Height != 90 || sender.Layers[2].Height != 360 || len(sender.Warnings) > 0 || sender.Repairs == 0 {
				t.Errorf("the operator sees %+v", sender)
			}
		})
	}
}

func TestAFeedWaitsForAnOriginWhileItsOtherSessionPlays(t *testing.T) {
	t.Parallel()
	port := freePort(t)
	run(t, hardware("mpegtsmux alignment=7", fmt.Sprintf("srtsink uri=srt://127.0.0.1:%d?mode=caller", port)))
	waiting, _ := refusing(t, 3)
	publish(t, withToken(exec.Command(feed, fmt.Sprintf("srt://127.0.0.1:%d?mode=listener", port),
		endpoint(t, waiting.URL, "whip"), endpoint(t, door(), "whip")+"-other", "--layers", "90:100", "180:300", "360:800")))
	decode(t, watch(t, join(t)))
}

// RTMP's clock counts whole milliseconds. Browsers discard audio packets that overlap, and conceal the gaps.
func TestAFeedStampsRTMPsAudioEvenlyAndReopensALostSession(t *testing.T) {
	t.Parallel()
	address := fmt.Sprintf("rtmp://127.0.0.1:%d/live/game", freePort(t))
	run(t, hardware("flvmux streamable=true", "rtmp2sink location="+address))
	fronts, changing := twoUplinks(t)
	publish(t, withToken(exec.Command(feed, address, endpoint(t, changing.URL, "whip")+"?priority=2", endpoint(t, door(), "whip")+"-other",
		"--layers", "90:100", "180:200", "270:300")))
	viewer := join(t)
	wantEvenAudio(t, viewer, 3*time.Second)
	fronts[0].Close()
	for range 2 {
		wantRising(t, watch(t, viewer))
	}
}

// The origin would take it for live, and viewers who have seen it from another session would see it again.
func TestAFeedThatHasWaitedForAnOriginSendsNoMediaFromTheWait(t *testing.T) {
	t.Parallel()
	const refusals = 12 // a second apart
	port := freePort(t)
	run(t, hardware("mpegtsmux alignment=7", fmt.Sprintf("srtsink uri=srt://127.0.0.1:%d?mode=caller", port)))
	waiting, offers := refusing(t, refusals)
	front := testkit.Must(link.ListenFront(link.FrontConfig{Server: waiting.URL}))
	t.Cleanup(front.Close)
	run(t, withToken(exec.Command(feed, fmt.Sprintf("srt://127.0.0.1:%d?mode=listener", port),
		endpoint(t, front.URL(), "whip"), "--layers", "90:100", "180:300", "360:800")))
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
}

func TestFFmpegSoundAloneIsHeard(t *testing.T) {
	t.Parallel()
	args := strings.Fields("-nostdin -v warning -re " + sound + " -c:a libopus -ac 2 -f whip -authorization " + fleet.PublishToken)
	run(t, exec.Command("ffmpeg", append(args, endpoint(t, door(), "whip"))...))
	viewer := join(t)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	var last client.Frame
	for i := range 250 {
		frame, err := viewer.Next(ctx)
		if err != nil || !frame.Audio() || i > 0 && int32(frame.Timestamp-last.Timestamp) <= 0 {
			t.Fatalf("packet %d: %+v after %d, %v", i, frame, last.Timestamp, err)
		}
		last = frame
	}
}
