package packager

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/ingest/feed"
	"spillway.example/spillway/internal/ingest/ffmpeg"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
	"spillway.example/spillway/internal/packager/hls"
	"spillway.example/spillway/internal/packager/recording"
)

const (
	// maxEncoders bounds the ffmpeg processes. Further streams have only Opus.
	maxEncoders = 64
	// encoderQueue is how many packets may wait while an ffmpeg is started or ended. They last about 20 s.
	encoderQueue = 1024
	// maxUnanswered is how long an encoder may keep a packet. A sender that catches up brings more than that at once.
	maxUnanswered = 10 * time.Second
	// heldByEncoder is more audio than an encoder that works keeps to itself. That much goes when it is ended.
	heldByEncoder = media.Second
	// aacSlack is more than an AAC frame lies from the Opus packet that it is made of.
	aacSlack = media.Second / 20
)

var (
	errEncoderStuck  = errors.New("the ffmpeg that makes its AAC can be neither started nor ended")
	errEncoderSilent = errors.New("ffmpeg makes no AAC of its audio")
)

// encoder makes AAC of one publication's audio.
type encoder struct {
	name        string // unique to this packager and this run, since another encoder would give other bytes
	publication media.PublicationName
	start       media.Position   // the position of the converter's time zero
	input       chan feed.Packet // to the goroutine that owns its ffmpeg, which ends when this is closed
	unanswered  []takenIn        // the packets that it has made nothing of so far
}

type takenIn struct {
	position media.Position
	at       mono.Time
}

// encode passes a frame to its stream's encoder if it is audio. Any frame of a new publication ends the old one's encoder.
func (p *Packager) encode(id media.StreamID, s *stream, frame *media.Frame) {
	if e := p.encoders[id]; e != nil && e.publication != frame.Publication.Name {
		p.stopEncoder(id)
	}
	if frame.Track != media.Audio || p.config.FFmpeg == "" || s.state.Unsupported() != nil {
		return
	}
	if p.encoders[id] == nil && len(p.encoders) < maxEncoders {
		p.startEncoder(id, frame)
	}
	if e := p.encoders[id]; e != nil {
		at := feed.FromTicks(int64(frame.Position - e.start))
		select {
		case e.input <- feed.Packet{PTS: at, DTS: at, Data: frame.Payloads[0]}:
			e.unanswered = append(e.unanswered, takenIn{frame.Position, mono.Now()})
			due := slices.IndexFunc(e.unanswered, func(packet takenIn) bool { return mono.Now().Sub(packet.at) <= maxUnanswered })
			p.loseUnanswered(id, e, e.unanswered[max(due, 0)].position)
		default:
			p.lose(id, e.lost(frame.Position, s), errEncoderStuck)
		}
	}
}

// awaited returns from where an encoder, which may be nil, has yet to deliver. It is zero if that has nothing to do.
func (e *encoder) awaited() media.Position {
	if e == nil || len(e.unanswered) == 0 {
		return 0
	}
	return e.unanswered[0].position - aacSlack
}

func (e *encoder) lost(position media.Position, s *stream) recording.Lost {
	return recording.Lost{Publication: e.publication, Rendition: hls.AAC, From: position, To: position, Ahead: s.state.Ahead()}
}

// loseUnanswered counts the packets before a position of which the encoder has made nothing. Silence takes their place in the AAC.
func (p *Packager) loseUnanswered(id media.StreamID, e *encoder, before media.Position) {
	for ; len(e.unanswered) > 0 && e.unanswered[0].position < before; e.unanswered = e.unanswered[1:] {
		if !endsBeforePause(e.unanswered) {
			p.lose(id, e.lost(e.unanswered[0].position, p.streams[id]), errEncoderSilent)
		}
	}
}

// endsBeforePause reports whether the first of some packets is among the last before their sender paused. Those fill no frame of AAC, and stay in the encoder.
func endsBeforePause(packets []takenIn) bool {
	for i := 1; i < len(packets) && packets[i-1].position-packets[0].position <= 2*aacSlack; i++ {
		if packets[i].position-packets[i-1].position > 3*aacSlack {
			return true
		}
	}
	return false
}

// takeAAC takes a frame from a stream's encoder, which answers for the packets up to its end.
func (p *Packager) takeAAC(id media.StreamID, e *encoder, sample cmaf.Sample) {
	p.loseUnanswered(id, e, sample.Position-aacSlack)
	for len(e.unanswered) > 0 && e.unanswered[0].position < sample.End() {
		e.unanswered = e.unanswered[1:]
	}
	s := p.streams[id]
	s.update(func(state *hls.Stream) { state.AddAAC(e.name, sample) })
	p.record(id, s)
}

func (p *Packager) startEncoder(id media.StreamID, first *media.Frame) {
	e := &encoder{name: fmt.Sprintf("%s-%08x", p.config.Name, rand.Uint32()), publication: first.Publication.Name, start: first.Position}
	e.input = make(chan feed.Packet, encoderQueue)
	converter := ffmpeg.NewConverter(p.config.FFmpeg, ffmpeg.OpusToAAC(), func(_ int, packet feed.Packet) {
		samples, _ := cmaf.AAC(e.start+media.Position(feed.Ticks(packet.PTS)), packet.Data) // what cannot be read counts as lost
		p.post(func() {
			if p.encoders[id] != e {
				return
			}
			for _, sample := range samples {
				p.takeAAC(id, e, sample)
			}
		})
	}, p.config.Log.With("stream", id))
	p.encoders[id] = e
	go func() { // nothing waits for it, since a process on a disk that hangs cannot even be killed
		defer converter.Close()
		for packet := range e.input {
			converter.Write(packet)
		}
	}()
}

func (p *Packager) stopEncoder(id media.StreamID) {
	if e := p.encoders[id]; e != nil {
		if n := len(e.unanswered); n > 0 && e.unanswered[n-1].position-e.unanswered[0].position > heldByEncoder {
			p.loseUnanswered(id, e, e.unanswered[n-1].position+1)
		}
		delete(p.encoders, id)
		close(e.input)
	}
}
