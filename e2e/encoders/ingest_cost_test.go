//go:build e2e

package encoders

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib"
	rtmpcodecs "github.com/bluenviron/gortmplib/pkg/codecs"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"
	tswriter "github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
	tscodecs "github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/codecs"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/substructs"
	"github.com/pion/ice/v4"
	"github.com/pion/webrtc/v4"

	"spillway.example/spillway/internal/base/testkit"
	feeds "spillway.example/spillway/internal/ingest/feed"
)

// BenchmarkIngest reports the delay that the gateway adds to 1080p at 8 Mbit/s, beyond SRT's latency, and the share of
// a core that it and its ffmpeg take for a primary and a standby session. Run it with -benchtime 1x.
func BenchmarkIngest(b *testing.B) {
	const length = 15 * time.Second
	for _, c := range []struct {
		fps     int
		audio   string
		bFrames int // which have the video converted
	}{{60, "libopus", 0}, {60, "aac", 0}, {30, "libopus", 0}, {30, "libopus", 2}} {
		clip := sync.OnceValues(func() ([]feeds.Track, []feeds.Packet) {
			return encode(fmt.Sprintf("-f lavfi -i testsrc2=s=1920x1080:r=%d -f lavfi -i anoisesrc=c=pink -t %v -c:v libx264 -preset superfast -bf %d -g %d"+
				" -b:v 8M -maxrate 8M -bufsize 4M -ac 2 -c:a %s", c.fps, length.Seconds(), c.bFrames, 2*c.fps, c.audio))
		})
		for _, scheme := range []string{"rtmp", "srt"} {
			b.Run(fmt.Sprintf("%s-%dfps-%s-bf%d", scheme, c.fps, c.audio, c.bFrames), func(b *testing.B) {
				tracks, packets := clip()
				origin := newStopwatch(b)
				g := startGateway(b, origin.URL)
				send, latency := dialGateway(b, g, scheme, tracks, packets)
				first := map[int]time.Duration{}
				for _, p := range slices.Backward(packets) {
					first[p.Track] = p.DTS
				}
				due := func(p feeds.Packet) time.Duration { return p.DTS - first[p.Track] }
				slices.SortStableFunc(packets, func(a, b feeds.Packet) int { return cmp.Compare(due(a), due(b)) })
				began := time.Now()
				for _, p := range packets {
					time.Sleep(time.Until(began.Add(due(p))))
					testkit.Must(0, send(p))
				}
				g.stop()
				b.ReportMetric(100*float64(g.cmd.ProcessState.UserTime()+g.cmd.ProcessState.SystemTime())/float64(length), "%core")
				origin.report(b, "video", began.Add(latency))
				if c.audio == "aac" {
					latency -= 6500 * time.Microsecond // an Opus encoder's first packet begins this long before its input
				}
				origin.report(b, "audio", began.Add(latency))
			})
		}
	}
}

// dialGateway returns a function that sends a clip's packets as an encoder would, and the protocol's own delay.
func dialGateway(b *testing.B, g gateway, scheme string, tracks []feeds.Track, packets []feeds.Packet) (func(feeds.Packet) error, time.Duration) {
	const address = "cup/game?token=any"
	aac, isOpus := mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: 48_000, ChannelConfig: 2}, tracks[1].Codec == feeds.Opus
	isVideo := func(p feeds.Packet) bool { return p.Track == tracks[0].ID }
	units := func(p feeds.Packet) [][]byte { return slices.Collect(feeds.Units(p.Data))[1:] } // without the delimiter
	const adtsHeader = 7
	if scheme == "rtmp" {
		sets := units(packets[slices.IndexFunc(packets, isVideo)])
		video, audio := &gortmplib.Track{Codec: &rtmpcodecs.H264{SPS: sets[0], PPS: sets[1]}}, &gortmplib.Track{Codec: &rtmpcodecs.MPEG4Audio{Config: &aac}}
		if isOpus {
			audio.Codec = &rtmpcodecs.Opus{IDHeader: &opus.IDHeader{Version: 1, ChannelCount: 2}}
		}
		conn := &gortmplib.Client{URL: testkit.Must(url.Parse(g.urls[scheme] + "/" + address)), Publish: true}
		testkit.Must(0, conn.Initialize(b.Context()))
		b.Cleanup(conn.Close)
		w := &gortmplib.Writer{Conn: conn, Tracks: []*gortmplib.Track{video, audio}}
		testkit.Must(0, w.Initialize())
		return func(p feeds.Packet) error {
			switch {
			case isVideo(p):
				return w.WriteH264(video, p.PTS, p.DTS, units(p))
			case isOpus:
				return w.WriteOpus(audio, p.PTS, p.Data)
			}
			return w.WriteMPEG4Audio(audio, p.PTS, p.Data[adtsHeader:])
		}, 0
	}
	const latency = 120 * time.Millisecond
	carrier := exec.Command("sh", "-c", fmt.Sprintf("exec gst-launch-1.0 fdsrc blocksize=1316 ! %s latency=%d", g.srtSink(address), latency.Milliseconds()))
	out, running := bufio.NewWriterSize(testkit.Must(carrier.StdinPipe()), 1<<20), testkit.Must(start(carrier))
	b.Cleanup(func() { running.stop() })
	running.awaitOutput(b, "PREROLLING")
	time.Sleep(time.Second) // for it to connect
	video, audio := &tswriter.Track{Codec: &tscodecs.H264{}}, &tswriter.Track{Codec: &tscodecs.MPEG4Audio{Config: aac}}
	if isOpus {
		audio.Codec = &tscodecs.Opus{Desc: &substructs.OpusAudioDescriptor{ChannelConfigCode: 2}}
	}
	w := &tswriter.Writer{W: out, Tracks: []*tswriter.Track{video, audio}}
	testkit.Must(0, w.Initialize())
	return func(p feeds.Packet) error {
		defer out.Flush()
		switch pts := feeds.Ticks(p.PTS); {
		case isVideo(p):
			return w.WriteH264(video, pts, pts, units(p))
		case isOpus:
			return w.WriteOpus(audio, pts, [][]byte{p.Data})
		default:
			return w.WriteMPEG4Audio(audio, pts, [][]byte{p.Data[adtsHeader:]})
		}
	}, latency
}

// stopwatch stands in for a fleet of two origins, and notes when each frame's last packet arrives.
type stopwatch struct {
	*httptest.Server
	mu sync.Mutex
	// starts holds each frame's arrival less its time since the first frame, by kind. Only the first session is timed.
	starts map[string][]time.Time
}

func newStopwatch(b *testing.B) *stopwatch {
	var settings webrtc.SettingEngine
	settings.SetLite(true)
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	settings.SetIPFilter(net.IP.IsLoopback)
	s, api := &stopwatch{starts: map[string][]time.Time{}}, webrtc.NewAPI(webrtc.WithSettingEngine(settings))
	s.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set("Spillway-Origins", "2"); r.Method != http.MethodPost || !strings.HasPrefix(r.URL.Path, "/whip/") {
			return
		}
		peer, timed := testkit.Must(api.NewPeerConnection(webrtc.Configuration{})), strings.HasSuffix(r.URL.Query().Get("label"), "first")
		b.Cleanup(func() { peer.Close() })
		peer.OnTrack(func(track *webrtc.TrackRemote, _ *webrtc.RTPReceiver) { s.read(track, timed) })
		gathered := webrtc.GatheringCompletePromise(peer)
		testkit.Must(0, peer.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeOffer, SDP: string(testkit.Must(io.ReadAll(r.Body)))}))
		testkit.Must(0, peer.SetLocalDescription(testkit.Must(peer.CreateAnswer(nil))))
		<-gathered
		w.WriteHeader(http.StatusCreated)
		fmt.Fprint(w, peer.LocalDescription().SDP)
	}))
	b.Cleanup(s.Close)
	return s
}

func (s *stopwatch) read(track *webrtc.TrackRemote, timed bool) {
	var first *uint32
	for packet, _, err := track.ReadRTP(); err == nil; packet, _, err = track.ReadRTP() {
		kind := track.Kind().String()
		if first = cmp.Or(first, &packet.Timestamp); timed && (packet.Marker || kind == "audio") {
			s.mu.Lock()
			s.starts[kind] = append(s.starts[kind], time.Now().Add(-time.Duration(packet.Timestamp-*first)*time.Second/time.Duration(track.Codec().ClockRate)))
			s.mu.Unlock()
		}
	}
}

// report gives the delays of a kind of frames, the first of which was due at the given time. It leaves out the first tenth.
func (s *stopwatch) report(b *testing.B, kind string, due time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	starts := s.starts[kind][len(s.starts[kind])/10:]
	if len(starts) < 350 {
		b.Fatalf("only %d %s frames came", len(starts), kind)
	}
	slices.SortFunc(starts, time.Time.Compare)
	for _, percentile := range []int{50, 99} {
		b.ReportMetric(starts[len(starts)*percentile/100].Sub(due).Seconds()*1000, fmt.Sprintf("%s-p%d-ms", kind, percentile))
	}
}
