package publish

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/media"
)

// tap is a session's wire and its observer.
type tap struct {
	packets   [][]byte
	reports   []*rtcp.SenderReport
	requested []int
}

func (w *tap) WriteRTP(packet []byte) { w.packets = append(w.packets, bytes.Clone(packet)) }

func (w *tap) WriteRTCP(compound []byte) {
	packets, _ := rtcp.Unmarshal(compound)
	w.reports = append(w.reports, packets[0].(*rtcp.SenderReport))
}

func (w *tap) KeyframeRequested(_ mono.Time, layer int) { w.requested = append(w.requested, layer) }
func (w *tap) Published(string)                         {}
func (w *tap) Lost(error)                               {}
func (w *tap) NACKed(int)                               {}
func (w *tap) Sent(int)                                 {}

func (w *tap) packet(t *testing.T, i int) (p rtp.Packet) {
	t.Helper()
	if err := p.Unmarshal(w.packets[i]); err != nil {
		t.Fatal(err)
	}
	return p
}

// open returns a session whose answer is the offer as changed by edit.
func open(layers []Layer, edit func(video *dial.Line)) (*Session, *tap, error) {
	w := &tap{}
	config := Config{Codec: media.H264, Layers: layers, Audio: true, Observer: w}
	answer := config.offer()
	edit(&answer[0])
	s, err := newSession(&config, config.offer(), &dial.Answer{Lines: answer}, w)
	return s, w, err
}

func asOffered(*dial.Line) {}

func tell(s *Session, packets ...rtcp.Packet) {
	compound, _ := rtcp.Marshal(packets)
	s.receive(dial.Feedback{Compound: compound})
}

func nack(ssrc uint32, sequences ...uint16) rtcp.Packet {
	return &rtcp.TransportLayerNack{MediaSSRC: ssrc, Nacks: rtcp.NackPairsFromSequenceNumbers(sequences)}
}

func TestSimulcastIsLabelledUntilTheServerReports(t *testing.T) {
	s, w, _ := open([]Layer{{RID: "q"}, {RID: "very-high"}}, asOffered)
	if s.WriteVideo(1, time.Now(), false, [][]byte{{1}}) {
		t.Error("a layer began with a delta")
	}
	s.WriteVideo(1, time.Now(), true, [][]byte{{1}})
	first := w.packet(t, 0)
	if string(first.GetExtension(1)) != "0" || string(first.GetExtension(2)) != "very-high" || len(w.packets[0])-1+sealBytes != Overhead {
		t.Errorf("the first packet is %x", w.packets[0])
	}
	tell(s, &rtcp.ReceiverReport{Reports: []rtcp.ReceptionReport{{SSRC: first.SSRC}}}, &rtcp.PictureLossIndication{MediaSSRC: first.SSRC},
		&rtcp.FullIntraRequest{FIR: []rtcp.FIREntry{{SSRC: first.SSRC}}}, &rtcp.PictureLossIndication{MediaSSRC: first.SSRC + 1})
	s.WriteVideo(1, time.Now(), false, [][]byte{{1}})
	if w.packet(t, 1).Extension || !slices.Equal(w.requested, []int{1, 1}) {
		t.Errorf("the next packet is %x, and keyframes were asked of layers %v", w.packets[1], w.requested)
	}
}

func TestRepairsAcrossTheWrap(t *testing.T) {
	s, w, _ := open([]Layer{{RID: "q", FirstSequence: new(uint16(65535))}, {RID: "f", NoRepair: true}}, asOffered)
	s.WriteVideo(0, time.Now(), true, [][]byte{{1}, {2}})
	s.WriteVideo(1, time.Now(), true, [][]byte{{3}})
	low, high := w.packet(t, 1), w.packet(t, 2)
	tell(s, nack(low.SSRC, 0, 1, historySize), nack(high.SSRC, high.SequenceNumber))
	if len(w.packets) != 4 {
		t.Fatalf("%d repairs, want only that of the packet which was sent and kept", len(w.packets)-3)
	}
	repair := w.packet(t, 3)
	if repair.SSRC == low.SSRC || repair.PayloadType != 97 || !repair.Marker || repair.Timestamp != low.Timestamp ||
		!bytes.Equal(repair.Payload, []byte{0, 0, 2}) || string(repair.GetExtension(3)) != "q" {
		t.Errorf("the repair is %x", w.packets[3])
	}
}

func TestWithoutRTXTheSameBytesAreSentAgain(t *testing.T) {
	s, w, _ := open([]Layer{{}}, func(video *dial.Line) { video.Formats[0].RTX = 0 })
	s.WriteVideo(0, time.Now(), true, [][]byte{{1}})
	tell(s, nack(w.packet(t, 0).SSRC, w.packet(t, 0).SequenceNumber))
	if len(w.packets) != 2 || !bytes.Equal(w.packets[0], w.packets[1]) {
		t.Errorf("sent %x", w.packets)
	}
}

func TestReportsTieTimestampsToCaptureTime(t *testing.T) {
	s, w, _ := open([]Layer{{FirstTimestamp: new(uint32(1<<32 - 9000))}}, asOffered)
	captured := time.Now().Add(-time.Minute)
	s.WriteVideo(0, captured, true, [][]byte{{1}})
	s.WriteVideo(0, captured.Add(time.Second), false, [][]byte{{1}})
	s.WriteVideo(0, captured, false, [][]byte{{1}})
	s.WriteAudio(captured, []byte{1})
	if second, third := w.packet(t, 1).Timestamp, w.packet(t, 2).Timestamp; second != 81_000 || third != 81_001 {
		t.Errorf("the timestamps run on to %d and %d", second, third)
	}
	for i, track := range []struct{ firstPacket, clock int }{{0, videoClock}, {3, audioClock}} {
		if age := int(w.reports[i].RTPTime-w.packet(t, track.firstPacket).Timestamp) / track.clock; age < 60 || age > 70 {
			t.Errorf("report %d makes its first frame %d s old, want 60", i, age)
		}
	}
}

func TestAnAnswerMustTakeAllTheVideo(t *testing.T) {
	for name, edit := range map[string]func(*dial.Line){
		"no codec":     func(video *dial.Line) { video.Formats = nil },
		"no simulcast": func(video *dial.Line) { video.RIDs = nil },
	} {
		if _, _, err := open([]Layer{{RID: "q"}, {RID: "f"}}, edit); !errors.Is(err, ErrNotAccepted) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAudioIsStampedByItsSamplesUnlessItsTimeIsFarOff(t *testing.T) {
	s, w, _ := open([]Layer{{}}, asOffered)
	began := time.Now()
	var stamps []uint32
	for i, ms := range []time.Duration{0, 23, 38, 61, 200, 219} {
		s.WriteAudio(began.Add(ms*time.Millisecond), []byte{0xfc})
		stamps = append(stamps, (w.packet(t, i).Timestamp-w.packet(t, 0).Timestamp)/48)
	}
	if !slices.Equal(stamps, []uint32{0, 20, 40, 60, 200, 220}) {
		t.Errorf("the packets are stamped %v ms", stamps)
	}
}

func TestAPublisherVouchesForItsMarkersOnlyIfTheyAreExact(t *testing.T) {
	for want, layer := range map[string]Layer{"door?markers=exact": {}, "door": {Marks: func([]byte) bool { return true }}} {
		p := Publisher{config: Config{Codec: media.H264, Layers: []Layer{layer}}, query: map[string][]string{}}
		if got := p.url("door"); got != want {
			t.Errorf("the URL is %s, want %s", got, want)
		}
	}
}
