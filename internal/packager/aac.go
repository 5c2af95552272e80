package packager

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"spillway.example/spillway/internal/ingest/feed"
	"spillway.example/spillway/internal/ingest/ffmpeg"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
	"spillway.example/spillway/internal/packager/hls"
)

const (
	// maxEncoders bounds the ffmpeg processes. Further streams have only Opus.
	maxEncoders = 64
	// encoderQueue is how many packets may wait while an ffmpeg is started or ended. They last about 20 s.
	encoderQueue = 1024
	// maxUnanswered is how much audio an encoder may take in without any output. The rest counts as lost.
	maxUnanswered = 10 * time.Second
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
	unanswered  time.Duration    // of audio since its latest output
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
		p.startEncoder(id, s, frame)
	}
	if e := p.encoders[id]; e != nil {
		at := feed.FromTicks(int64(frame.Position - e.start))
		select {
		case e.input <- feed.Packet{PTS: at, DTS: at, Data: frame.Payloads[0]}:
			if e.unanswered += feed.OpusDuration(frame.Payloads[0]); e.unanswered > maxUnanswered {
				p.lose(id, errEncoderSilent)
			}
		default:
			p.lose(id, errEncoderStuck)
		}
	}
}

func (p *Packager) startEncoder(id media.StreamID, s *stream, first *media.Frame) {
	e := &encoder{name: fmt.Sprintf("%s-%08x", p.config.Name, rand.Uint32()), publication: first.Publication.Name, start: first.Position}
	e.input = make(chan feed.Packet, encoderQueue)
	converter := ffmpeg.NewConverter(p.config.FFmpeg, ffmpeg.OpusToAAC(), func(_ int, packet feed.Packet) {
		samples, _ := cmaf.AAC(e.start+media.Position(feed.Ticks(packet.PTS)), packet.Data) // what cannot be read counts as lost
		p.post(func() {
			if p.encoders[id] != e {
				return
			}
			for _, sample := range samples {
				e.unanswered = 0
				s.update(func(state *hls.Stream) { state.AddAAC(e.name, sample) })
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
		delete(p.encoders, id)
		close(e.input)
	}
}
