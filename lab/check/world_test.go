package check_test

import (
	"strings"
	"testing"
	"time"

	"github.com/pion/rtp"

	"spillway.example/spillway/lab/check"
	"spillway.example/spillway/lab/record"
	"spillway.example/spillway/lab/synth"
)

// The tests play a make-believe server: one stream of two layers, ten frames a
// second, with a keyframe every 2 s. Frame n is sent at n tenths of a second.
const (
	stream      = "game"
	frameTime   = 100 * time.Millisecond
	groupFrames = 20
	lastFrame   = 300
	trip        = 10 * time.Millisecond

	low, high = 0, 1
)

var (
	epoch      = time.Unix(1_800_000_000, 0)
	frameBytes = [2]int{400, 2000}
	footage    = [2][][][]byte{film(stream, low), film(stream, high)} // payloads, by layer and frame
)

func film(name string, layer uint8) [][][]byte { return shoot(name, layer, 1) }

func shoot(name string, layer uint8, levels int) (frames [][][]byte) {
	video, err := synth.NewVideo(synth.VideoConfig{Stream: name, Layer: layer, Height: 90, Slices: 2, Middle: levels == 3})
	if err != nil {
		panic(err)
	}
	for n := range lastFrame + 1 {
		units, truth := video.Encode(synth.Shot{Frame: uint32(n), Publication: 1, Key: n%groupFrames == 0, Disposable: levels > 1, Middle: true, Bytes: frameBytes[layer], Sent: when(n)})
		var payloads [][]byte
		if truth.Key {
			sps, pps := video.ParameterSets()
			payloads = append(payloads, sps, pps)
		}
		for _, unit := range units {
			payloads = append(payloads, append([]byte(nil), unit...))
		}
		frames = append(frames, payloads)
	}
	return frames
}

func when(frame int) time.Time { return epoch.Add(time.Duration(frame) * frameTime) }

func millis(frame int) record.Millis { return record.ToMillis(time.Duration(frame) * frameTime) }

func span(from, to int) record.Span { return record.Span{From: millis(from), To: millis(to)} }

// world is a run in the making.
type world struct {
	audience   *check.Audience
	recorder   *check.Recorder
	sender     record.Sender
	fleet      check.Fleet
	faults     []record.Fault
	nodes      []record.Node
	machines   []record.Machine
	health     record.Part
	thresholds check.Thresholds
	viewers    int
}

func newWorld() *world {
	w := &world{
		audience: check.NewAudience(epoch), fleet: check.Fleet{Origins: 1, Edges: 2, Seats: 1}, thresholds: check.DefaultThresholds(),
		sender: record.Sender{Stream: stream, Sending: []record.Span{span(-100, lastFrame+100)}},
	}
	w.recorder = w.audience.Recorder()
	for _, size := range frameBytes {
		layer := record.Layer{Rate: size * 80, Bytes: int64(size) * lastFrame}
		for n := range lastFrame {
			layer.Frames.Add(millis(n), 1)
			if n%groupFrames == 0 {
				layer.Keyframes = append(layer.Keyframes, millis(n))
			}
		}
		w.sender.Layers = append(w.sender.Layers, layer)
	}
	return w
}

func (w *world) kill(edge string, at int) {
	w.faults = append(w.faults, record.Fault{Span: span(at, lastFrame), Name: "kill", Effect: record.EdgeDead, Nodes: []string{edge}, Count: 1})
}

func (w *world) judge() *check.Verdict {
	r := w.audience.Record(when(lastFrame), w.health)
	r.Senders, r.Faults, r.Nodes, r.Machines = []record.Sender{w.sender}, w.faults, w.nodes, w.machines
	return check.Judge(r, w.fleet, w.thresholds)
}

// testViewer is a viewer, and the session through which it is being served.
type testViewer struct {
	*check.Viewer
	witness  bool
	session  int
	sequence uint16
	delay    time.Duration
}

func (w *world) join(at int, p check.Profile) *testViewer {
	w.viewers++
	p.ID, p.Group, p.Streams = w.viewers, "all", []check.Want{{Stream: stream, Layer: high}}
	return &testViewer{Viewer: w.recorder.Join(when(at), p), witness: p.Witness, sequence: 65_500, delay: trip}
}

// seat joins a witness at the start, on edge-1.
func (w *world) seat() *testViewer { return w.join(0, check.Profile{Witness: true}).move(0, "edge-1") }

func (g *testViewer) move(at int, edge string) *testViewer {
	g.Asking(when(at))
	g.session = g.Admitted(when(at), edge, nil)
	return g
}

// play delivers the frames from first up to, but not including, end: on the wire and to the decoder.
func (g *testViewer) play(layer, first, end int) *testViewer {
	for n := first; n < end; n++ {
		g.send(n, footage[layer][n])
		g.Video(when(n).Add(g.delay), 0, footage[layer][n])
	}
	return g
}

// send puts a frame on the wire, from where a filtering client need not pass it on.
func (g *testViewer) send(frame int, payloads [][]byte) {
	for i, payload := range payloads {
		if g.sequence++; g.witness && payload != nil {
			header := rtp.Header{SequenceNumber: g.sequence, Timestamp: uint32(frame), Marker: i == len(payloads)-1}
			g.Packet(when(frame).Add(g.delay), g.session, 0, &header, payload)
		}
	}
}

// broken lists the promises that a verdict finds broken and the thresholds that it finds missed.
func broken(v *check.Verdict) string {
	var names []string
	for _, p := range v.Promises {
		if p.Broken > 0 {
			names = append(names, p.ID.String())
		}
	}
	for _, f := range v.Figures {
		if f.Missed {
			names = append(names, f.Name)
		}
	}
	return strings.Join(names, " ")
}

func figure(t *testing.T, v *check.Verdict, name string) float64 {
	t.Helper()
	for _, f := range v.Figures {
		if f.Name == name && f.Value != nil {
			return *f.Value
		}
	}
	t.Fatalf("%s was not measured", name)
	return 0
}
