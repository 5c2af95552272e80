package ingest

import (
	"cmp"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ingest/feed"
	"spillway.example/spillway/internal/ingest/ffmpeg"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec/opus"
)

// warningInterval is the least time between two lines of the log about the same lasting trouble.
const warningInterval = 30 * time.Second

var errHugeOpus = signal.Refuse(signal.TooLarge, "an Opus frame is over %d bytes: lower the audio bitrate, or set its frames to 20 ms", media.MaxPayload)

var errNoEntryPoint = signal.Refuse(signal.UnsupportedCodec, "the video has had no keyframe to begin at for %v: set a keyframe every 2 s", keyframeTimeout)

// sink takes one track's packets. An error ends the feed.
type sink func(feed.Packet) error

// route is the way of one of the feed's tracks.
type route struct {
	pace    pace
	sink    sink
	dropped bool // the latest packet was too late
}

// pipeline publishes a feed for as long as its tracks and its clock stay the same.
// The video and the first audio track make the stream. Each further audio track is a commentary, a stream of its own.
type pipeline struct {
	address address
	doors   doors
	tools   tools
	log     *slog.Logger
	fail    func(error) // ends the feed, from any goroutine
	epoch   time.Time   // when the feed's clock read zero
	counts  *feedCounts

	tracks     []feed.Track
	routes     map[int]*route
	converters []*ffmpeg.Converter
	outputs    []*output
}

// open lays a route for each track, and begins to connect to the origins.
func (p *pipeline) open(tracks []feed.Track) error {
	p.tracks, p.routes = tracks, map[int]*route{}
	var video, audio []feed.Track
	var codecs []feed.Codec
	for _, track := range tracks {
		if codecs = append(codecs, track.Codec); track.Video {
			video = append(video, track)
		} else {
			audio = append(audio, track)
		}
	}
	main := p.newOutput(p.address.stream.Stream)
	main.fail, main.open = p.fail, &p.counts.sessions
	if err := p.routeVideo(video, main); err != nil {
		return err
	}
	if len(audio) > 0 {
		if err := p.routeAudio(audio[0], main); err != nil {
			return err
		}
	}
	main.log.Info("a feed has begun", "tracks", codecs, "priority", p.address.priority)
	p.outputs = append(p.routeCommentaries(audio), main)
	for _, out := range p.outputs {
		out.start()
	}
	return nil
}

func (p *pipeline) newOutput(stream string) *output {
	out := &output{address: p.address, doors: p.doors, epoch: p.epoch, open: new(atomic.Int64)}
	out.stream.Stream = stream
	out.log = p.log.With("stream", out.stream.String())
	return out
}

func (p *pipeline) routeVideo(tracks []feed.Track, out *output) error {
	if len(tracks) > 0 && p.tools.ladder != nil {
		job, ok := p.tools.ladder.From(tracks[0].Codec)
		if !ok {
			return signal.Refuse(signal.UnsupportedCodec, "the video is %s: set the encoder to H.264 or HEVC", tracks[0].Codec)
		}
		var layers []sink
		for range p.tools.ladder {
			layers = append(layers, videoSink(out))
		}
		p.convert(tracks[0], job, out, layers...)
		return nil
	}
	if len(tracks) > media.MaxLayers {
		return signal.Refuse(signal.TooLarge, "the feed has %d video tracks, and a stream has at most %d layers", len(tracks), media.MaxLayers)
	}
	for _, track := range tracks {
		if track.Codec != feed.H264 {
			return needsLadder("the video is "+string(track.Codec), "set the encoder to H.264")
		}
		p.routes[track.ID] = &route{sink: videoSink(out)}
		out.endsInferred = out.endsInferred || track.EndsInferred
	}
	return nil
}

func (p *pipeline) routeAudio(track feed.Track, out *output) error {
	switch job, convertible := ffmpeg.ToOpus(track.Codec); {
	case track.Codec == feed.Opus:
		p.routes[track.ID] = &route{sink: audioSink(out)}
	case !convertible:
		return signal.Refuse(signal.UnsupportedCodec, "the audio is %s: set the encoder to AAC, or to stereo Opus", track.Codec)
	case p.tools.noOpus != nil:
		return signal.Refuse(signal.UnsupportedCodec, "the gateway cannot convert %s to Opus, because %v: install ffmpeg there, or set the encoder to Opus", track.Codec, p.tools.noOpus)
	default:
		p.convert(track, job, out, audioSink(out))
	}
	return nil
}

// routeCommentaries routes every audio track but the first. The stream goes on without any that cannot be published.
func (p *pipeline) routeCommentaries(audio []feed.Track) (outputs []*output) {
	languages := make([]string, len(audio))
	copy(languages, p.address.languages)
	for i, track := range audio {
		languages[i] = cmp.Or(languages[i], track.Language)
	}
	for i, name := range commentaryNames(p.address.stream.Stream, languages) {
		out := p.newOutput(name)
		out.fail = func(err error) { out.log.Error("a commentary is not published", "error", err) }
		err := signal.CheckName("stream", name)
		if err == nil {
			err = p.routeAudio(audio[i+1], out)
		}
		if err != nil {
			out.fail(err)
			continue
		}
		outputs = append(outputs, out)
	}
	return outputs
}

// convert routes a track through ffmpeg, to one sink for each of the job's outputs.
func (p *pipeline) convert(track feed.Track, job ffmpeg.Job, out *output, sinks ...sink) {
	converter := ffmpeg.NewConverter(p.tools.ffmpeg, job, func(i int, packet feed.Packet) {
		if err := sinks[i](packet); err != nil {
			out.fail(err)
		}
	}, out.log.With("converting", track.Codec))
	p.converters = append(p.converters, converter)
	p.routes[track.ID] = &route{sink: func(packet feed.Packet) error {
		if converter.Write(packet); converter.Stranded() > keyframeTimeout {
			return errNoEntryPoint
		}
		return nil
	}}
}

// videoSink adds a layer to an output that has not started.
func videoSink(out *output) sink {
	index, warnings := out.layers, rate.Sometimes{Interval: warningInterval}
	out.layers++
	layer := newLayer(func(cause error) {
		warnings.Do(func() { out.log.Warn("the video freezes until its next keyframe", "track", index, "because", cause) })
	})
	return func(packet feed.Packet) error {
		frame, err := layer.take(packet)
		if frame != nil {
			out.writeVideo(index, packet.PTS, frame)
		}
		return err
	}
}

// audioSink adds audio to an output that has not started.
func audioSink(out *output) sink {
	var clock audioClock
	warnings := rate.Sometimes{Interval: warningInterval}
	out.audio = true
	return func(packet feed.Packet) error {
		pts := packet.PTS
		for _, part := range opus.Fit(packet.Data, media.MaxPayload) {
			length, fits := feed.OpusDuration(part), len(part) <= media.MaxPayload
			if !fits && !clock.started { // later, the stream is on air, and better off without this frame than ended
				return errHugeOpus
			}
			if at, keep := clock.stamp(pts, length, packet.AfterLoss); !fits {
				warnings.Do(func() { out.log.Warn("some audio is dropped", "because", errHugeOpus) })
			} else if keep {
				out.writeAudio(at, part)
			}
			pts += length
		}
		return nil
	}
}

// write sends a packet on its way, unless it is too late.
func (p *pipeline) write(now mono.Time, packet feed.Packet) error {
	r := p.routes[packet.Track]
	if r == nil {
		return nil
	}
	if p.counts.bytes.Add(int64(len(packet.Data))); packet.AfterLoss {
		p.counts.losses.Add(1)
	}
	late, err := r.pace.observe(now, packet.DTS)
	packet.AfterLoss, r.dropped = packet.AfterLoss || r.dropped, late
	if late {
		p.counts.late.Add(1)
		return err
	}
	return r.sink(packet)
}

// close ends the children and the sessions. It may be called on the zero pipeline.
func (p *pipeline) close(cause error) {
	var closing sync.WaitGroup
	for _, converter := range p.converters {
		closing.Go(converter.Close)
	}
	for _, out := range p.outputs {
		closing.Go(func() { out.close(cause) })
	}
	closing.Wait()
}
