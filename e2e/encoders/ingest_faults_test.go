//go:build e2e

package encoders

import (
	"context"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/cascade/splice"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ops/launch"
	"spillway.example/spillway/internal/ops/status"
)

// takeoverLimit is the keyframe period of these tests and a second, and as much again for a busy machine.
const takeoverLimit = 4 * time.Second

// ownFleet is a fleet of two origins, for a test that harms it.
type ownFleet struct {
	*launch.Fleet
	door, revoked string
}

func startOwnFleet(t *testing.T) ownFleet {
	t.Helper()
	revoked := filepath.Join(t.TempDir(), "revoked.txt")
	testkit.Must(0, os.WriteFile(revoked, nil, 0o600))
	f := testkit.Must(launch.Plan(launch.Config{Binary: spillway, Origins: 2, Edges: 1, RevokedFile: revoked}))
	t.Cleanup(f.Close)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	testkit.Must(0, f.Start(ctx))
	return ownFleet{f, f.Role("edge")[0].HTTP, revoked}
}

func (f ownFleet) target(stream string) string { return "cup/" + stream + "?token=" + f.PublishToken }

// awaitSenders waits until so many sessions deliver, half of them at each origin, and returns them.
func (f ownFleet) awaitSenders(t *testing.T, count int) (senders []status.Sender) {
	t.Helper()
	if !eventually(patience, func() bool {
		senders = sendersAt(t, f.Role("edge")[0].Admin)
		delivering := map[string]int{}
		for _, sender := range senders {
			if sender.State == signal.OnAir || sender.State == signal.StandingBy {
				delivering[sender.Origin]++
			}
		}
		return len(senders) == count && delivering["origin-1"] == count/2 && delivering["origin-2"] == count/2
	}) {
		t.Fatalf("the operator sees %+v, and not %d senders", senders, count)
	}
	return senders
}

// recording is all that one viewer gets.
type recording struct {
	mu              sync.Mutex
	pictures, audio []client.Frame
}

func (f ownFleet) record(t *testing.T, stream string) *recording {
	r, viewer := new(recording), listen(t, f.door+"/whep/cup/"+stream, f.ViewToken)
	go func() {
		for frame, err := viewer.Next(t.Context()); err == nil; frame, err = viewer.Next(t.Context()) {
			r.mu.Lock()
			if frame.Audio() {
				r.audio = append(r.audio, frame)
			} else {
				r.pictures = append(r.pictures, frame)
			}
			r.mu.Unlock()
		}
	}()
	return r
}

func (r *recording) sofar() (pictures, audio []client.Frame) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.pictures, r.audio
}

// awaitMore waits until each viewer has had another second of audio, and of video if it has had any.
func awaitMore(t *testing.T, recordings ...*recording) {
	t.Helper()
	var waits []func() bool
	for _, r := range recordings {
		pictures, audio := r.sofar()
		waits = append(waits, func() bool {
			morePictures, moreAudio := r.sofar()
			return len(moreAudio) > len(audio)+50 && (pictures == nil || len(morePictures) > len(pictures)+frameRate)
		})
	}
	for i, done := range waits {
		if !eventually(patience, done) {
			t.Fatalf("viewer %d gets nothing more", i)
		}
	}
}

// wantFlawless checks that no picture is damaged or comes twice, and that no gap is longer than a takeover.
func (r *recording) wantFlawless(t *testing.T, name string) {
	t.Helper()
	r.wantFlawlessWithin(t, name, takeoverLimit)
}

func (r *recording) wantFlawlessWithin(t *testing.T, name string, limit time.Duration) {
	t.Helper()
	pictures, audio := r.sofar()
	gaps := gapsIn(audio, 48_000, 20*time.Millisecond)
	t.Logf("%s: gaps in the audio: %v", name, gaps)
	if pictures != nil {
		wantRising(t, pictures)
		hashes := decode(t, pictures)
		if repeats := len(hashes) - len(slices.Compact(slices.Sorted(slices.Values(hashes)))); repeats > 0 {
			t.Errorf("%s: %d pictures came twice", name, repeats)
		}
		frozen := gapsIn(pictures, 90_000, 2*time.Second/frameRate)
		t.Logf("%s: gaps in the video: %v", name, frozen)
		gaps = append(gaps, frozen...)
	}
	if longest := slices.Max(append(gaps, 0)); longest > limit {
		t.Errorf("%s: there was a gap of %v", name, longest)
	}
}

func TestIngestOutlivesEachOriginInTurn(t *testing.T) {
	t.Parallel()
	f := startOwnFleet(t)
	g := startGateway(t, f.Role("origin")[0].HTTP, f.Role("origin")[1].HTTP)
	const twoLanguages = liveInputs + plainH264 + "-map 0 -map 1 -map 1 -c:a aac -metadata:s:a:0 language=eng -metadata:s:a:1 language=ger"
	for _, encoder := range []*exec.Cmd{
		g.ffmpeg("rtmp", f.target("ffmpeg-rtmp"), liveInputs+plainH264+"-c:a aac"), g.ffmpeg("srt", f.target("ffmpeg-srt"), twoLanguages),
		g.gstreamer("rtmp", f.target("gstreamer-rtmp")), g.gstreamer("srt", f.target("gstreamer-srt")),
	} {
		run(t, encoder)
	}
	streams := []string{"ffmpeg-rtmp", "ffmpeg-srt", "ffmpeg-srt.de", "gstreamer-rtmp", "gstreamer-srt"}
	f.awaitSenders(t, 2*len(streams))
	var recordings []*recording
	for _, stream := range streams {
		recordings = append(recordings, f.record(t, stream))
	}
	awaitMore(t, recordings...)
	for _, origin := range f.Role("origin") {
		origin.Kill()
		<-origin.Exited()
		awaitMore(t, recordings...)
		testkit.Must(0, origin.Start())
		f.awaitSenders(t, 2*len(streams))
	}
	awaitMore(t, recordings...)
	for i, r := range recordings {
		r.wantFlawless(t, streams[i])
	}
}

func TestIngestHandsOverToAStandbyGatewayAndEndsARevokedFeed(t *testing.T) {
	t.Parallel()
	f := startOwnFleet(t)
	first, second := startGateway(t, f.door, "--priority", "2"), startGateway(t, f.door)
	run(t, exec.Command("sh", "-c", "exec ffmpeg -nostdin -v error "+liveInputs+plainH264+"-c:a aac -map 0 -map 1 -flags +global_header -f tee '"+
		"[f=flv:onfail=ignore]"+first.urls["rtmp"]+"/"+f.target("game")+"|[f=flv]"+second.urls["rtmp"]+"/"+f.target("game")+"'"))
	holder := f.awaitSenders(t, 4)[0].Holder
	if !eventually(patience, func() bool {
		return slices.ContainsFunc(f.awaitSenders(t, 4), func(s status.Sender) bool { return s.State == signal.OnAir && *s.Priority == 2 })
	}) {
		t.Fatalf("the gateway of the higher priority never went on air: %+v", f.awaitSenders(t, 4))
	}
	r := f.record(t, "game")
	awaitMore(t, r)
	testkit.Must(0, first.cmd.Process.Kill())
	awaitMore(t, r)
	r.wantFlawless(t, "game")

	testkit.Must(0, os.WriteFile(f.revoked, []byte(holder+"\n"), 0o600))
	if !eventually(patience, func() bool {
		return regexp.MustCompile(`a feed has ended.*revoked`).MatchString(second.output.String())
	}) {
		t.Fatal("the revoked feed goes on")
	}
	output, _ := second.ffmpeg("rtmp", f.target("game"), liveInputs+plainH264+"-c:a aac -t 10").CombinedOutput()
	if !regexp.MustCompile(`Server error: .*revoked`).Match(output) {
		t.Errorf("a revoked encoder was told: %s", output)
	}
}

// The new encoder makes only one keyframe, which any trail would skip.
func TestIngestHasARestartedEncoderBackAtItsFirstKeyframe(t *testing.T) {
	t.Parallel()
	restartEncoder(t, "-g 9999", takeoverLimit, "--trail", "0")
}

// The trail counts from the last frame on air, so the time that the gateway takes to give up the old connection adds nothing.
func TestIngestHasARestartedEncoderBackAtItsFirstKeyframePastTheDefaultTrail(t *testing.T) {
	t.Parallel()
	const keyInterval, slack = time.Second, 500 * time.Millisecond // a new timeline begins 200 ms clear of the old
	restartEncoder(t, "-g 30", signal.DefaultTrail+splice.UnknownLag+keyInterval+slack)
}

// restartEncoder replaces an encoder that has lost power, so that its connection is still open.
func restartEncoder(t *testing.T, keyframes string, limit time.Duration, gatewayFlags ...string) {
	f := startOwnFleet(t)
	g := startGateway(t, append([]string{f.door}, gatewayFlags...)...)
	encoder := func(options string) *exec.Cmd {
		return g.ffmpeg("rtmp", f.target("game"), liveInputs+plainH264+"-c:a aac "+options)
	}
	first := testkit.Must(start(encoder("")))
	defer first.cmd.Process.Kill() //nolint:errcheck // it is stopped, and takes no other signal
	f.awaitSenders(t, 2)
	r := f.record(t, "game")
	if output, _ := encoder("-t 10").CombinedOutput(); !regexp.MustCompile(`Server error: another encoder`).Match(output) {
		t.Errorf("an encoder that came while the first was sending was told: %s", output)
	}
	awaitMore(t, r)
	testkit.Must(0, first.cmd.Process.Signal(syscall.SIGSTOP))
	run(t, encoder(keyframes+" -vf negate"))
	awaitMore(t, r)
	r.wantFlawlessWithin(t, "game", limit)
}

func TestIngestTellsTheOriginWhetherAFeedEndedOnPurpose(t *testing.T) {
	t.Parallel()
	g := startGateway(t, door())
	for name, stop := range map[string]os.Signal{"feed-stopped": os.Interrupt, "feed-crashed": os.Kill} {
		t.Run(name, func(t *testing.T) {
			encoder := publish(t, g.ffmpeg("rtmp", target(t), liveInputs+plainH264+"-c:a aac"))
			awaitSenders(t, signal.OnAir)
			testkit.Must(0, encoder.cmd.Process.Signal(stop))
			awaitSenders(t)
			response := testkit.Must(http.Get(fleet.Role("origin")[0].Admin + "/metrics")) //nolint:bodyclose // it is closed below
			defer response.Body.Close()
			series := `spillway_stream_ended_timestamp_seconds{stream="encoders/` + name
			if got := strings.Contains(string(testkit.Must(io.ReadAll(response.Body))), series); got != (stop == os.Interrupt) {
				t.Errorf("ended on purpose: %v", got)
			}
		})
	}
}
