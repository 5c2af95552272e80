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
	errHugeOpus = signal.Refuse(signal.TooLarge, "an Opus frame is over %d bytes: lower the audio bitrate, or set its frames to 20 ms", media.MaxPayload)
)

// sink takes one track's packets. An error means that the track cannot be published.
type sink func(feed.Packet) error

// route is the way of one of the feed's tracks to its outlet.
type route struct {
	place
	out      *outlet
	sink     sink
	close    func()      // returns once the route emits nothing more
	makeRoom func()      // has video give up any layer but its own; nil for audio
	sentAs   media.Codec // of video that is not in a ladder, once converting has changed that
	failures rate.Sometimes

	rareKeyframes bool // its video has shown those before any of it was written
}

func newRoute(at place, out *outlet, tools tools, notes *notes) (*route, error) {
	r, codec := &route{place: at, out: out, close: func() {}, failures: rate.Sometimes{Interval: warningInterval}}, at.track.Codec
	if err := signal.CheckName("stream", at.stream); err != nil {
		return nil, err
	}
	switch job, convertible := ffmpeg.ToOpus(codec); {
	case at.track.Video:
		video := newVideoRoute(r, tools, notes)
		r.sink, r.close, r.makeRoom = video.write, video.close, video.stopBeside
	case codec == feed.Opus:
		r.sink = audioSink(out)
	case !convertible:
		return nil, signal.Refuse(signal.UnsupportedCodec, "the audio is %s: set the encoder to AAC, or to stereo Opus", codec)
	case tools.noOpus != nil:
		return nil, signal.Refuse(signal.UnsupportedCodec, "the gateway cannot convert %s to Opus, because %v: install ffmpeg there, or set the encoder to Opus", codec, tools.noOpus)
	default:
		converter := r.newConverter(tools.ffmpeg, job, audioSink(out))
		r.close, r.sink = converter.Close, func(packet feed.Packet) error {
			converter.Write(packet)
			return nil
		}
	}
	return r, nil
}

// newConverter returns a way through ffmpeg, to one sink for each of the job's outputs.
func (r *route) newConverter(program ffmpeg.Program, job ffmpeg.Job, sinks ...sink) *ffmpeg.Converter {
	return ffmpeg.NewConverter(program, job, func(i int, packet feed.Packet) { r.check(sinks[i](packet)) }, r.out.log.With("converting", r.track.Codec))
}

func (r *route) write(packet feed.Packet) { r.check(r.sink(packet)) }

// check reports a sink's error to the outlet, which ends the feed unless it is a commentary's.
func (r *route) check(err error) {
	if err != nil {
		r.failures.Do(func() { r.out.fail(err) })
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
