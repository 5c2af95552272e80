package ingest

import (
	"golang.org/x/time/rate"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ingest/feed"
	"spillway.example/spillway/internal/ingest/ffmpeg"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec/opus"
)

var (
	errHugeOpus     = signal.Refuse(signal.TooLarge, "an Opus frame is over %d bytes: lower the audio bitrate, or set its frames to 20 ms", media.MaxPayload)
	errNoEntryPoint = signal.Refuse(signal.UnsupportedCodec, "the video has had no keyframe to begin at for %v: set a keyframe every 2 s", keyframeTimeout)
)

// sink takes one track's packets. An error means that the track cannot be published.
type sink func(feed.Packet) error

// route is the way of one of the feed's tracks to its outlet.
type route struct {
	place
	out       *outlet
	sink      sink
	converter *ffmpeg.Converter // nil if the track is passed on as it is
	failures  rate.Sometimes
}

func newRoute(at place, out *outlet, tools tools) (*route, error) {
	r, codec := &route{place: at, out: out, failures: rate.Sometimes{Interval: warningInterval}}, at.track.Codec
	if err := signal.CheckName("stream", at.stream); err != nil {
		return nil, err
	}
	switch job, convertible := ffmpeg.ToOpus(codec); {
	case at.track.Video && tools.ladder != nil:
		if job, convertible = tools.ladder.From(codec); !convertible {
			return nil, signal.Refuse(signal.UnsupportedCodec, "the video is %s: set the encoder to H.264 or HEVC", codec)
		}
		var layers []sink
		for i, rung := range tools.ladder {
			layers = append(layers, videoSink(out, i, carried[rung.Codec]))
		}
		r.convert(tools.ffmpeg, job, layers...)
	case carried[codec] != 0:
		r.sink = videoSink(out, at.layer, carried[codec])
	case at.track.Video:
		return nil, needsLadder("the video is "+string(codec), "set the encoder to H.264, HEVC or AV1")
	case codec == feed.Opus:
		r.sink = audioSink(out)
	case !convertible:
		return nil, signal.Refuse(signal.UnsupportedCodec, "the audio is %s: set the encoder to AAC, or to stereo Opus", codec)
	case tools.noOpus != nil:
		return nil, signal.Refuse(signal.UnsupportedCodec, "the gateway cannot convert %s to Opus, because %v: install ffmpeg there, or set the encoder to Opus", codec, tools.noOpus)
	default:
		r.convert(tools.ffmpeg, job, audioSink(out))
	}
	return r, nil
}

// convert leads the track through ffmpeg, to one sink for each of the job's outputs.
func (r *route) convert(program ffmpeg.Program, job ffmpeg.Job, sinks ...sink) {
	r.converter = ffmpeg.NewConverter(program, job, func(i int, packet feed.Packet) { r.check(sinks[i](packet)) }, r.out.log.With("converting", r.track.Codec))
	r.sink = func(packet feed.Packet) error {
		r.converter.Write(packet)
		switch {
		case r.converter.Stranded() <= keyframeTimeout:
			return nil
		case r.converter.LostAgain():
			return errKeyframesLost
		}
		return errNoEntryPoint
	}
}

func (r *route) write(packet feed.Packet) { r.check(r.sink(packet)) }

// check reports a sink's error to the outlet, which ends the feed unless it is a commentary's.
func (r *route) check(err error) {
	if err != nil {
		r.failures.Do(func() { r.out.fail(err) })
	}
}

// close returns once the route emits nothing more.
func (r *route) close() {
	if r.converter != nil {
		r.converter.Close()
	}
}

func videoSink(out *outlet, index int, codec media.Codec) sink {
	warnings := rate.Sometimes{Interval: warningInterval}
	layer := newLayer(codec, func(cause error) {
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

func audioSink(out *outlet) sink {
	var clock audioClock
	warnings := rate.Sometimes{Interval: warningInterval}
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
