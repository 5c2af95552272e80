//go:build e2e

package encoders

import (
	"bytes"
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/lab/link"
)

const (
	liveInputs = "-re -f lavfi -i testsrc2=s=320x180:r=30 -re -f lavfi -i sine=r=48000 -ac 2 "
	plainH264  = "-c:v libx264 -threads 1 -preset superfast -tune zerolatency -pix_fmt yuv420p -g 30 "
	passphrase = "a-long-passphrase"
)

// gateway is a running `spillway ingest`.
type gateway struct {
	*process
	urls map[string]string // by scheme
}

// startGateway runs a gateway until the test ends, and then checks that its log holds no token.
func startGateway(t testing.TB, args ...string) gateway {
	t.Helper()
	cmd := exec.Command(spillway, append([]string{"ingest", "--rtmp", "127.0.0.1:0", "--srt", "127.0.0.1:0"}, args...)...)
	cmd.Env = append(os.Environ(), "SPILLWAY_SRT_PASSPHRASE="+passphrase)
	g := gateway{testkit.Must(start(cmd)), map[string]string{}}
	t.Cleanup(func() {
		log := g.stop()
		if strings.Contains(log, "eyJ") || strings.Contains(log, passphrase) || strings.Contains(log, "panic") {
			t.Error("the log holds a secret or a panic")
		}
		if t.Failed() {
			t.Logf("the gateway's log:\n%s", log)
		}
	})
	g.awaitOutput(t, "the gateway is ready")
	for _, found := range regexp.MustCompile(`(rtmps?|srt)://[\d.:]+`).FindAllStringSubmatch(g.output.String(), -1) {
		g.urls[found[1]] = found[0]
	}
	return g
}

func (p *process) awaitOutput(t testing.TB, text string) {
	t.Helper()
	if !eventually(patience, func() bool { return strings.Contains(p.output.String(), text) }) {
		t.Fatalf("%s never said %q, only:\n%s", p.cmd.Args[0], text, p.output.String())
	}
}

// target is what an encoder is given after the gateway's host.
func target(t *testing.T) string {
	return broadcast + "/" + streamOf(t) + "?token=" + fleet.PublishToken
}

func (g gateway) srtSink(target string) string {
	sink := fmt.Sprintf("srtsink sync=false uri=%s passphrase=%s", g.urls["srt"], passphrase)
	if target == "" {
		return sink
	}
	return sink + " 'streamid=" + target + "'"
}

// ffmpeg returns an ffmpeg that sends by a scheme. Many builds lack SRT, so GStreamer carries its transport stream.
func (g gateway) ffmpeg(scheme, target, options string) *exec.Cmd {
	output := fmt.Sprintf("-f flv '%s/%s'", g.urls[scheme], target)
	if scheme == "srt" {
		output = "-f mpegts -pes_payload_size 0 - > >(gst-launch-1.0 -q fdsrc blocksize=1316 ! " + g.srtSink(target) + ")"
	}
	return exec.Command("bash", "-c", "exec ffmpeg -nostdin -v error "+options+" "+output)
}

// gstreamer returns a GStreamer that sends H.264 and AAC by a scheme. No two of its pictures are alike.
func (g gateway) gstreamer(scheme, target string) *exec.Cmd {
	output := fmt.Sprintf("flvmux streamable=true name=mux ! rtmp2sink 'location=%s/%s'", g.urls[scheme], target)
	if scheme == "srt" {
		output = "mpegtsmux alignment=7 name=mux ! " + g.srtSink(target)
	}
	return exec.Command("sh", "-c", "exec gst-launch-1.0 -q "+output+
		" videotestsrc is-live=true pattern=snow ! video/x-raw,width=16,height=10,framerate=30/1 ! videoscale method=0 ! video/x-raw,width=256,height=160"+
		" ! openh264enc bitrate=1000000 gop-size=30 scene-change-detection=false ! h264parse ! queue ! mux."+
		" audiotestsrc is-live=true ! audio/x-raw,rate=48000,channels=2 ! avenc_aac ! aacparse ! queue ! mux.")
}

func TestIngestPlaysEachEncodersFeed(t *testing.T) {
	t.Parallel()
	cert := filepath.Join(t.TempDir(), "cert.pem")
	testkit.Must(exec.Command("openssl", strings.Fields("req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=gateway"+
		" -addext subjectAltName=IP:127.0.0.1 -out "+cert+" -keyout "+cert+".key")...).Output())
	g := startGateway(t, door(), "--rtmps", "127.0.0.1:0", "--tls-cert", cert, "--tls-key", cert+".key")
	ffmpeg := func(scheme, audio string) func(string) *exec.Cmd {
		return func(target string) *exec.Cmd { return g.ffmpeg(scheme, target, liveInputs+plainH264+audio) }
	}
	for name, encoder := range map[string]func(target string) *exec.Cmd{
		"rtmps-with-mono-aac-at-44100": ffmpeg("rtmps", "-c:a aac -ar 44100 -ac 1 -ca_file "+cert),
		"rtmp-after-five-hours":        ffmpeg("rtmp", "-c:a aac -output_ts_offset 16775"), // its timestamps pass 24 bits
		"srt-with-ac3-across-the-wrap": ffmpeg("srt", "-c:a ac3 -output_ts_offset 95440"),
		"rtmp-with-the-token-as-key": func(target string) *exec.Cmd {
			return g.gstreamer("rtmp", strings.Replace(target, "?token=", "/", 1))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			publish(t, encoder(target(t)))
			viewer := join(t)
			decode(t, watch(t, viewer))
			wantEvenAudio(t, viewer, time.Second)
			if sender := senderOf(t); len(sender.Warnings) > 0 || sender.RequestsPassed > 0 {
				t.Errorf("the operator sees %+v", sender)
			}
			if log := g.output.String(); strings.Contains(log, "afresh") || strings.Contains(log, "is down") {
				t.Error("a session was opened twice, or a standby was offered to a fleet of one origin")
			}
		})
	}
}

func TestIngestPassesH264AndOpusOnUntouched(t *testing.T) {
	t.Parallel()
	g, clip := startGateway(t, door()), filepath.Join(t.TempDir(), "clip.mkv")
	testkit.Must(exec.Command("ffmpeg", strings.Fields(strings.ReplaceAll(liveInputs, "-re", "")+plainH264+"-c:a libopus -t 30 "+clip)...).Output())
	original := testkit.Must(os.ReadFile(clip))
	for _, scheme := range []string{"rtmp", "srt"} {
		t.Run("untouched-by-"+scheme, func(t *testing.T) {
			t.Parallel()
			publish(t, g.ffmpeg(scheme, target(t), "-re -i "+clip+" -c copy"))
			pictures, audio := take(t, join(t), 2*time.Second)
			decode(t, pictures)
			for _, frame := range append(pictures, audio...) {
				coded := frame.Data
				if !frame.Audio() { // the file has lengths in place of start codes
					coded = coded[bytes.LastIndex(coded, []byte{0, 0, 1})+3:]
				}
				if !bytes.Contains(original, coded) {
					t.Fatalf("a frame of %s is not the encoder's", frame.Codec)
				}
			}
		})
	}
}

// take returns what a viewer gets until it has had so much audio.
func take(t *testing.T, viewer *client.Viewer, length time.Duration) (pictures, audio []client.Frame) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for len(audio) < int(length/(20*time.Millisecond)) {
		frame, err := viewer.Next(ctx)
		if err != nil {
			t.Fatalf("after %d pictures and %d audio packets: %v", len(pictures), len(audio), err)
		}
		if frame.Audio() {
			audio = append(audio, frame)
		} else {
			pictures = append(pictures, frame)
		}
	}
	return pictures, audio
}

func wantHeights(t *testing.T, heights ...int) {
	t.Helper()
	var got []int
	if !eventually(patience, func() bool {
		got = nil
		for _, layer := range senderOf(t).Layers {
			got = append(got, layer.Height)
		}
		return slices.Equal(got, heights)
	}) {
		t.Fatalf("the layers have %v lines, not %v", got, heights)
	}
}

func listen(t *testing.T, url, token string) *client.Viewer {
	t.Helper()
	return watchWith(t, url, client.WatchOptions{Token: token, Wait: true})
}

func watchWith(t *testing.T, url string, options client.WatchOptions) *client.Viewer {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	viewer, err := client.Watch(ctx, url, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(viewer.Close)
	return viewer
}

func TestIngestMakesLayersAndACommentaryOfEnhancedRTMP(t *testing.T) {
	t.Parallel()
	g := startGateway(t, door())
	publish(t, g.ffmpeg("rtmp", target(t)+"&languages=en,pt-br",
		liveInputs+"-map 0 -map 0 -map 0 -map 1 -map 1 -s:v:1 160x90 -s:v:2 240x136 "+plainH264+"-c:a:0 aac -c:a:1 libopus"))
	wantHeights(t, 90, 136, 180)
	for _, viewer := range []*client.Viewer{join(t, 0), join(t, 1), join(t, 2)} {
		pictures, _ := take(t, viewer, 2*time.Second)
		decode(t, pictures)
	}
	wantEvenAudio(t, listen(t, endpoint(t, door(), "whep")+".pt-BR", fleet.ViewToken), time.Second)
}

func TestIngestMakesALadderOfAnySource(t *testing.T) {
	t.Parallel()
	g := startGateway(t, "--ladder", door())
	for name, source := range map[string]struct{ scheme, options string }{
		"h264-with-b-frames": {"rtmp", "-c:v libx264 -threads 1 -preset superfast -pix_fmt yuv422p10le -bf 2 -g 250 -c:a aac"},
		"hevc":               {"rtmp", "-c:v libx265 -preset ultrafast -x265-params log-level=error:pools=1 -pix_fmt yuv420p -c:a aac"},
		"interlaced-mpeg2":   {"srt", "-vf setfield=tff -c:v mpeg2video -flags +ildct+ilme -bf 2 -b:v 1M -c:a mp2"},
	} {
		t.Run("ladder-of-"+name, func(t *testing.T) {
			t.Parallel()
			publish(t, g.ffmpeg(source.scheme, target(t), liveInputs+source.options))
			wantHeights(t, 60, 120, 180)
			for _, viewer := range []*client.Viewer{join(t, 0), join(t, 2)} {
				pictures, _ := take(t, viewer, 3*time.Second)
				decode(t, pictures)
			}
			if sender := senderOf(t); len(sender.Warnings) > 0 {
				t.Errorf("the operator sees %+v", sender)
			}
		})
	}
}

// Loss that SRT repairs costs nothing. An outage that it cannot repair costs the rest of a group, and damages no picture.
func TestIngestPassesOnNothingThatSRTHasDamaged(t *testing.T) {
	t.Parallel()
	g := startGateway(t, door(), "--srt-latency", "400ms")
	path := testkit.Must(link.Listen(link.ProxyConfig{Target: netip.MustParseAddrPort(strings.TrimPrefix(g.urls["srt"], "srt://")), Seed: 1}))
	t.Cleanup(path.Close)
	g.urls["srt"] = "srt://" + path.Addr().String()
	publish(t, g.ffmpeg("srt", target(t), liveInputs+plainH264+"-c:a aac"))
	path.Set(lossy)
	viewer := join(t)
	pictures, _ := take(t, viewer, 3*time.Second)
	if strings.Contains(g.output.String(), "freezes") {
		t.Error("a loss was not repaired")
	}
	// SRT may repair the short outages late. The last is longer than the second for which libsrt keeps its packets.
	for _, outage := range []time.Duration{700 * time.Millisecond, 700 * time.Millisecond, 1500 * time.Millisecond} {
		path.Set(link.Settings{Cut: link.Up})
		time.Sleep(outage)
		path.Set(lossy)
		// The gateway fills the outage with silence, so only pictures tell how far the feed has come.
		var more []client.Frame
		for deadline := time.Now().Add(patience); len(more) < 2*frameRate; {
			if time.Now().After(deadline) {
				t.Fatalf("the video has not gone on after an outage of %v", outage)
			}
			next, _ := take(t, viewer, 100*time.Millisecond)
			more = append(more, next...)
		}
		gap := slices.Max(gapsIn(slices.Concat(pictures[len(pictures)-1:], more), 90_000, 0))
		if gap > outage+2500*time.Millisecond || outage > time.Second && gap < 100*time.Millisecond {
			t.Errorf("an outage of %v made a gap of %v", outage, gap)
		}
		pictures = append(pictures, more...)
	}
	g.awaitOutput(t, "freezes until its next keyframe")
	wantRising(t, pictures)
	decode(t, pictures)
}

func TestIngestTellsAnEncoderWhatToChange(t *testing.T) {
	t.Parallel()
	g, bare := startGateway(t, door(), "--convert-cores", "0"), startGateway(t, door(), "--ffmpeg", "/nowhere/ffmpeg")
	stream := broadcast + "/" + streamOf(t)
	for _, c := range []struct {
		gateway               gateway
		target, options, want string
	}{
		{g, stream, plainH264, "the stream key must be a publish token"},
		{g, target(t) + "x", plainH264, "the token"},
		{g, stream + "/" + fleet.ViewToken, plainH264, "publish"},
		{g, broadcast + "/" + fleet.PublishToken, plainH264, "BROADCAST/STREAM"},
		{g, target(t), plainH264 + "-bf 2", "set the encoder's B-frames to 0. The gateway cannot convert it, because it has too few cores"},
		{g, target(t), plainH264 + "-pix_fmt yuv422p", "8-bit 4:2:0"},
		{g, target(t), plainH264 + "-flags +ildct", "progressive"},
		{g, target(t), "-c:v libvpx-vp9 -deadline realtime -cpu-used 8", "the video is VP9, which WebRTC viewers cannot play: set the encoder to H.264"},
		{g, target(t), "-c:v libx265 -preset ultrafast -x265-params pools=1 -pix_fmt yuv420p", "set the encoder's B-frames to 0"},
		{g, target(t), "-c:v libaom-av1 -usage realtime -cpu-used 8 -pix_fmt yuv444p", "set the encoder to 4:2:0"},
		{g, target(t), plainH264 + "-map 0 -map 0 -map 0 -map 0", "at most 3 layers"},
		{bare, target(t), plainH264, "ffmpeg is not installed"},
		{bare, target(t), plainH264 + "-an -bf 2", "B-frames to 0. The gateway cannot convert it, because ffmpeg is not installed"},
	} {
		output, err := c.gateway.ffmpeg("rtmp", c.target, liveInputs+"-t 10 -c:a aac "+c.options).CombinedOutput()
		if told := regexp.MustCompile(`Server error: .*`).Find(output); err == nil || !bytes.Contains(told, []byte(c.want)) {
			t.Errorf("ffmpeg ended with %v, and was not told %q:\n%s", err, c.want, output)
		}
		c.gateway.awaitOutput(t, c.want)
	}
	run(t, g.ffmpeg("rtmp", target(t), "-f lavfi -i testsrc2=s=64x36 -t 3600 "+plainH264))
	g.awaitOutput(t, "give ffmpeg -re")
}

func TestIngestReplacesAnFFmpegThatDiesOrHangs(t *testing.T) {
	t.Parallel()
	g := startGateway(t, door())
	children := func() (pids []int) {
		for _, list := range testkit.Must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", g.cmd.Process.Pid))) {
			text, _ := os.ReadFile(list)
			for pid := range strings.FieldsSeq(string(text)) {
				pids = append(pids, testkit.Must(strconv.Atoi(pid)))
			}
		}
		return pids
	}
	encoder := publish(t, g.ffmpeg("rtmp", target(t), liveInputs+plainH264+"-c:a aac"))
	viewer := join(t)
	pictures, _ := take(t, viewer, time.Second)
	for _, fault := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		testkit.Must(0, syscall.Kill(children()[0], fault))
		more, _ := take(t, viewer, 1500*time.Millisecond)
		pictures = append(pictures, more...)
	}
	if gaps := gapsIn(pictures, 90_000, 2*time.Second/frameRate); len(gaps) > 0 {
		t.Errorf("the video had gaps of %v", gaps)
	}
	if encoder.stop(); !eventually(patience, func() bool { return len(children()) == 0 }) {
		t.Errorf("processes %v have outlived their feed", children())
	}
}

// gapsIn returns the steps between frames' timestamps that are longer than usual.
func gapsIn(frames []client.Frame, clockRate, usual time.Duration) (gaps []time.Duration) {
	for i, frame := range frames[1:] {
		if step := time.Duration(frame.Timestamp-frames[i].Timestamp) * time.Second / clockRate; step > usual {
			gaps = append(gaps, step)
		}
	}
	return gaps
}
