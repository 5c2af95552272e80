package packager

import (
	"fmt"
	"math/rand/v2"

	"spillway.example/spillway/internal/ingest/feed"
	"spillway.example/spillway/internal/ingest/ffmpeg"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
	"spillway.example/spillway/internal/packager/hls"
)

// maxEncoders bounds the ffmpeg processes. Further streams have only Opus.
const maxEncoders = 64

// encoder makes AAC of one publication's audio.
type encoder struct {
	name        string // unique to this packager and this run, since another encoder would give other bytes
	publication media.PublicationName
	start       media.Position // the position of the converter's time zero
	converter   *ffmpeg.Converter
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
		e.converter.Write(feed.Packet{PTS: at, DTS: at, Data: frame.Payloads[0]})
	}
}

func (p *Packager) startEncoder(id media.StreamID, s *stream, first *media.Frame) {
	e := &encoder{name: fmt.Sprintf("%s-%08x", p.config.Name, rand.Uint32()), publication: first.Publication.Name, start: first.Position}
	e.converter = ffmpeg.NewConverter(p.config.FFmpeg, ffmpeg.OpusToAAC(), func(_ int, packet feed.Packet) {
		samples, _ := cmaf.AAC(e.start+media.Position(feed.Ticks(packet.PTS)), packet.Data) // what cannot be read counts as lost
		p.post(func() {
			if p.encoders[id] != e {
				return
			}
			for _, sample := range samples {
				s.update(func(state *hls.Stream) { state.AddAAC(e.name, sample) })
			}
		})
	}, p.config.Log.With("stream", id))
	p.encoders[id] = e
}

func (p *Packager) stopEncoder(id media.StreamID) {
	if e := p.encoders[id]; e != nil {
		delete(p.encoders, id)
		p.running.Go(e.converter.Close)
	}
}
