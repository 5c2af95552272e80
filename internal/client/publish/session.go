package publish

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pion/rtcp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/ntp"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec/opus"
	"spillway.example/spillway/internal/rtc/udp"
)

// ErrNotAccepted means that the server's answer leaves out some of the stream's video.
var ErrNotAccepted = errors.New("the server does not accept this stream")

// sealBytes is what SRTP adds with the usual cipher, AES-GCM.
const sealBytes = 16

// wire is the part of a dial.Conn that a session writes to.
type wire interface {
	WriteRTP(packet []byte)
	WriteRTCP(compound []byte)
}

// Session is one publication. Any goroutine may write to it; after its end, writes go nowhere.
type Session struct {
	wire     wire
	observer Observer
	name     string
	began    time.Time
	stagger  time.Duration // as in signal.StaggerPacket. Only the publisher's goroutine uses it

	mu     sync.Mutex
	tracks []*sendTrack // the layers, and then audio if the server took it
	layers int
	buffer []byte
}

func newSession(config *Config, offer []dial.Line, answer *dial.Answer, w wire) (*Session, error) {
	s := &Session{
		wire: w, observer: config.Observer, name: rand.Text(), began: time.Now(),
		layers: len(config.Layers), buffer: make([]byte, 0, udp.MaxDatagram),
	}
	for _, layer := range config.Layers {
		line, format, ok := accepted(answer, config.codecOf(layer))
		if !ok {
			return nil, fmt.Errorf("%w: its answer has no %v", ErrNotAccepted, config.codecOf(layer))
		}
		mid, rid, repairedRID := line.Extension(dial.MidURI), line.Extension(dial.RIDURI), line.Extension(dial.RepairedRIDURI)
		t := newTrack(layer, offer[0].Source, format, videoClock)
		if s.layers > 1 {
			if rid == 0 || !slices.Contains(line.RIDs, layer.RID) {
				return nil, fmt.Errorf("%w: its answer has no simulcast, so send it one layer", ErrNotAccepted)
			}
			t.source = newSource()
			t.label, t.repairLabel = newLabel(mid, rid, layer.RID), newLabel(mid, cmp.Or(repairedRID, rid), layer.RID)
		}
		s.tracks = append(s.tracks, t)
	}
	if _, format, ok := accepted(answer, media.Opus); ok && config.Audio {
		s.tracks = append(s.tracks, newTrack(Layer{}, offer[len(offer)-1].Source, format, audioClock))
	}
	return s, nil
}

// accepted finds a codec in an answer, whose lines some servers put in an order of their own.
func accepted(answer *dial.Answer, codec media.Codec) (dial.Line, dial.Format, bool) {
	for _, line := range answer.Lines {
		for _, format := range line.Formats {
			if format.Codec() == codec {
				return line, format, true
			}
		}
	}
	return dial.Line{}, dial.Format{}, false
}

// WriteVideo sends a frame's RTP payloads on one of Config.Layers, and does not keep them.
// It drops a layer's frames until its first keyframe, or the first after a Break, and reports whether it sent this one.
func (s *Session) WriteVideo(layer int, captured time.Time, key bool, payloads [][]byte) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	t := s.tracks[layer]
	if t.chained = t.chained || key; t.chained {
		s.write(t, captured, payloads, true)
	}
	return t.chained
}

// Break says that one of a layer's frames will not be sent. Its numbers would not show the server the gap.
func (s *Session) Break(layer int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tracks[layer].chained = false
}

// WriteAudio sends one Opus packet, unless the session has no audio.
func (s *Session) WriteAudio(captured time.Time, packet []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.tracks) > s.layers {
		s.write(s.tracks[s.layers], captured, [][]byte{packet}, false)
		s.tracks[s.layers].lastSamples = int64(opus.Samples(packet))
	}
}

func (s *Session) write(t *sendTrack, captured time.Time, payloads [][]byte, markLast bool) {
	first := !t.started()
	timestamp := t.stamp(captured)
	bytes := 0
	for i, payload := range payloads {
		bytes += s.send(t.appendPacket(s.buffer, timestamp, markLast && i == len(payloads)-1, payload))
		if first && i == 0 {
			// Now the server knows the SSRC, and can place the first frame before it is whole.
			s.sendReport(t)
		}
	}
	s.observer.Sent(bytes)
}

func (s *Session) send(packet []byte) (bytes int) {
	if len(packet) == 0 {
		return 0
	}
	s.wire.WriteRTP(packet)
	return len(packet) + sealBytes
}

// sendReports sends a sender report for each track that has begun.
func (s *Session) sendReports() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, t := range s.tracks {
		if t.started() {
			s.sendReport(t)
		}
	}
}

func (s *Session) sendReport(t *sendTrack) {
	if t.layer.NoReports {
		return
	}
	compound, err := rtcp.Marshal([]rtcp.Packet{t.report(time.Now(), ntp.At(mono.Now())), rtcp.NewCNAMESourceDescription(t.source.SSRC, s.name)})
	if err == nil {
		s.wire.WriteRTCP(compound)
		s.observer.Sent(len(compound) + sealBytes)
	}
}

// receive acts on the server's RTCP, and ignores what it cannot read. It reports whether the
// server hears us: its reports show something new, or nothing has been sent yet.
func (s *Session) receive(feedback dial.Feedback) (heard bool) {
	packets, _ := rtcp.Unmarshal(feedback.Compound)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, packet := range packets {
		if report, ok := packet.(*rtcp.ReceiverReport); ok && len(report.Reports) > 0 {
			s.stagger = 0
		} else if app, ok := packet.(*rtcp.ApplicationDefined); ok && app.Name == signal.StaggerPacket && len(app.Data) >= 4 {
			s.stagger = min(time.Duration(binary.BigEndian.Uint32(app.Data))*time.Millisecond, signal.LongestSenderStagger)
		}
		for _, ssrc := range packet.DestinationSSRC() {
			i := slices.IndexFunc(s.tracks, func(t *sendTrack) bool { return t.source.SSRC == ssrc })
			if i < 0 {
				continue
			}
			switch packet := packet.(type) {
			case *rtcp.ReceiverReport:
				heard = s.tracks[i].reportedOn(packet.Reports) || heard
			case *rtcp.TransportLayerNack:
				s.repair(s.tracks[i], packet.Nacks)
			case *rtcp.PictureLossIndication, *rtcp.FullIntraRequest:
				if i < s.layers {
					s.observer.KeyframeRequested(feedback.At, i)
				}
			}
		}
	}
	return heard || !slices.ContainsFunc(s.tracks, (*sendTrack).started)
}

func (s *Session) repair(t *sendTrack, missing []rtcp.NackPair) {
	asked, bytes := 0, 0
	for _, pair := range missing {
		for sequence := range pair.Range {
			asked++
			bytes += s.send(t.appendRepair(s.buffer, sequence))
		}
	}
	s.observer.NACKed(asked)
	s.observer.Sent(bytes)
}
