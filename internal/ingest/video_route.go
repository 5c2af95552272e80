package ingest

import (
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ingest/feed"
	"spillway.example/spillway/internal/ingest/ffmpeg"
	"spillway.example/spillway/internal/media"
)

const (
	// handOverTime is how long playable video goes on untouched while ffmpeg starts, and decodes the pictures since the keyframe.
	handOverTime = time.Second
	// mostBFrames is the longest run of those that x264 and x265 make, and slowestStep the most that one of them is taken to last.
	mostBFrames, slowestStep = 16, 200 * time.Millisecond
	// A conversion that the cores do not carry is made smaller in steps that halve its cost, down to leastLines.
	leastLines = 360
	// usualKbit is a conversion's most bitrate at 1080p, unless the encoder states its own.
	usualKbit = 6000
)

var (
	errNoEntryPoint = signal.Refuse(signal.UnsupportedCodec, "the video has had no keyframe to begin at for %v: set a keyframe every 2 s", keyframeTimeout)
	errNoDecoder    = errors.New("it reads only H.264, HEVC, AV1, VP9 and MPEG-2")
	errNoLayerLeft  = fmt.Errorf("a stream has at most %d layers in H.264", media.MaxLayers)
	errTooSlow      = errors.New("its machine has not kept up with that")
)

// treatment is what becomes of a video track.
type treatment uint8

const (
	passing     treatment = iota // it goes on untouched
	handingOver                  // it does until the converter's first picture is due
	converting
)

// videoRoute passes a video track on untouched until it shows a flaw, and converts it from then on. With a ladder it converts from the start.
// Its pipeline's lock guards it.
type videoRoute struct {
	*route
	tools  tools
	notes  *notes
	survey survey

	treatment treatment
	untouched *layer         // nil if the codec cannot pass
	backlog   ffmpeg.Backlog // while it is passing
	sentUntil time.Duration  // the latest PTS that has passed
	flawed    bool           // a playable flaw has shown since the latest keyframe

	beside *videoRoute  // makes H.264 of video that passes but that many cannot play, as a second layer
	until  atomic.Int64 // the PTS from which its converter's pictures are left out. The converter's goroutine reads it

	flaw      *flaw // for which it is converted; nil with a ladder
	converter *ffmpeg.Converter
	from      time.Duration // the PTS at which the converter takes over
	lines     int           // the height that it makes
	mostLines int           // that this machine has not failed at
	failing   bool          // its ffmpeg keeps being replaced
	share     float64       // of the cores
	regrowth  regrowth
}

func newVideoRoute(r *route, tools tools, notes *notes) *videoRoute {
	v := &videoRoute{route: r, tools: tools, notes: notes, sentUntil: math.MinInt64, mostLines: math.MaxInt}
	v.until.Store(math.MaxInt64)
	if carried[r.track.Codec] != 0 && tools.ladder == nil {
		v.untouched = newLoggedLayer(r.out, r.layer, carried[r.track.Codec])
	}
	return v
}

func (v *videoRoute) write(picture feed.Packet) error {
	reshaped := v.survey.add(v.track.Codec, picture)
	switch v.treatment {
	case passing:
		if err := v.pass(picture); err != nil || v.treatment == passing {
			return err
		}
	case handingOver:
		v.handOver(picture)
		v.feedBeside(picture)
	case converting:
		v.feedBeside(picture)
	}
	if reshaped {
		v.resize()
	}
	v.tools.cores.set(&v.share, v.cost(v.claimedLines()))
	converter := v.converter
	switch converter.Write(picture); {
	case v.treatment == passing: // it has proved too slow
		v.stopConverting()
	case converter.Stranded() <= keyframeTimeout:
		if failing := converter.Trouble() != nil; failing != v.failing {
			v.failing = failing
			v.describe()
		}
		v.regrow(picture)
	case converter.LostAgain():
		return errKeyframesLost
	default:
		return errNoEntryPoint
	}
	return nil
}

// pass sends a picture on untouched, and begins to convert if it shows the need.
func (v *videoRoute) pass(picture feed.Packet) error {
	if v.untouched == nil {
		if v.tools.ladder != nil {
			return v.convertToLadder()
		}
		return v.mend(unplayable("is "+string(v.track.Codec), "set the encoder to H.264"), picture)
	}
	defer v.backlog.Extend(v.track.Codec, picture)
	frame, err := v.untouched.take(picture)
	if flaw, ok := errors.AsType[*flaw](err); ok {
		return v.mend(flaw, picture)
	}
	switch key := frame != nil && frame.Key; {
	case key && v.rareKeyframes:
		v.flawed, v.rareKeyframes = true, false
		_ = v.mend(errRareKeyframes, picture) // it is playable
		v.out.refit()                         // so that the audio goes into the same sessions from its start
	case key:
		if v.survey.noteKeyframe(); !v.flawed {
			v.report(note{})
		}
		if v.flawed = !v.survey.shape.SquarePixels(); v.flawed {
			_ = v.mend(errWidePixels, picture) // likewise
		}
	case !v.flawed && v.survey.keyframeOverdue():
		v.flawed = true
		_ = v.mend(errRareKeyframes, picture) // likewise
	}
	if v.treatment == passing && frame != nil && frame.Key && v.beside == nil {
		v.startBeside(picture)
	}
	if v.treatment != converting {
		v.send(picture, frame)
	}
	v.feedBeside(picture)
	return err
}

func (v *videoRoute) send(picture feed.Packet, frame *media.Frame) {
	if frame != nil {
		v.sentUntil = max(v.sentUntil, picture.PTS)
		v.out.writeVideo(v.layer, picture.PTS, frame)
	}
}

// handOver passes on the pictures that come before the converter's first.
func (v *videoRoute) handOver(picture feed.Packet) {
	frame, err := v.untouched.take(picture)
	if err != nil || picture.PTS >= v.from-time.Millisecond {
		v.treatment = converting
		return
	}
	v.send(picture, frame)
}

// mend begins to convert the video. If it cannot, it refuses the video unless that is playable.
func (v *videoRoute) mend(f *flaw, latest feed.Packet) error {
	if cause := v.admit(f); cause != nil {
		if !f.playable {
			return f.unmended(cause)
		}
		v.report(note{impaired: true, text: f.unmended(cause).Detail})
		return nil
	}
	v.flaw, v.sentAs = f, media.H264
	v.treatment, v.from = v.takeover(f, latest)
	v.endBeside()
	send := videoSink(v.out, v.layer, media.H264)
	v.startConverter(func(picture feed.Packet) error {
		if picture.PTS >= time.Duration(v.until.Load()) {
			return nil
		}
		return send(picture)
	})
	v.converter.TakeOver(v.backlog, v.from)
	v.backlog = ffmpeg.Backlog{}
	return nil
}

// takeover returns the treatment that a flaw begins, and the PTS of the converter's first picture.
func (v *videoRoute) takeover(f *flaw, latest feed.Packet) (treatment, time.Duration) {
	next := v.sentUntil + 2*time.Millisecond
	switch {
	case v.sentUntil == math.MinInt64:
	case f.playable:
		return handingOver, latest.PTS + handOverTime
	case f == errBFrames && latest.PTS > v.sentUntil && !feed.IsEntryPoint(v.track.Codec, latest.Data):
		// The feed has no composition times, so the last picture that has passed is yet to come out of ffmpeg, behind its B-frames.
		return converting, next + (mostBFrames+1)*min(latest.PTS-v.sentUntil, slowestStep)
	}
	return converting, next
}

// admit gives a conversion its cores and its layer, or returns why it cannot. Only unplayable video is made smaller to fit.
func (v *videoRoute) admit(f *flaw) error {
	switch _, readable := ffmpeg.DefaultLadder.From(v.track.Codec); {
	case !readable:
		return errNoDecoder
	case v.tools.noH264 != nil:
		return v.tools.noH264
	case f.playable && v.mostLines != math.MaxInt:
		return errTooSlow
	case f.playable && v.beside != nil && v.beside.lines < v.survey.height():
		return errNoCores
	}
	if v.beside != nil {
		v.tools.cores.set(&v.beside.share, 0) // the conversion takes its place
	}
	switch {
	case !v.claim(!f.playable):
		return errNoCores
	case !f.beside && !v.out.setCodec(v.layer, media.H264):
		v.tools.cores.set(&v.share, 0)
		return errNoLayerLeft
	}
	return nil
}

// claim takes the cores for the most lines that fit, and reports whether any do.
func (v *videoRoute) claim(mayShrink bool) bool {
	for v.lines = min(v.fullLines(), v.mostLines); !v.tools.cores.trade(&v.share, v.cost(v.lines)); v.lines = fewer(v.lines) {
		if !mayShrink || v.lines <= leastLines {
			return false
		}
	}
	return true
}

func fewer(lines int) int { return max(lines/3*2, min(lines, leastLines)) }

// fullLines returns the height of the top layer on a machine with cores to spare.
func (v *videoRoute) fullLines() int {
	if ladder := v.tools.ladder; ladder != nil {
		return min(v.survey.height(), ladder[len(ladder)-1].Height)
	}
	return v.survey.height()
}

// cost leaves a ladder out. The operator has asked for that on every feed, so none is refused.
func (v *videoRoute) cost(lines int) float64 {
	if v.tools.ladder != nil {
		return 0
	}
	return v.survey.cost(lines)
}

func (v *videoRoute) convertToLadder() error {
	if _, readable := v.tools.ladder.From(v.track.Codec); !readable {
		return signal.Refuse(signal.UnsupportedCodec, "the video is %s: set the encoder to H.264 or HEVC", v.track.Codec)
	}
	var sinks []sink
	for i, rung := range v.tools.ladder {
		sinks = append(sinks, videoSink(v.out, i, carried[rung.Codec]))
	}
	v.treatment, v.lines = converting, v.fullLines()
	v.startConverter(sinks...)
	return nil
}

func (v *videoRoute) startConverter(sinks ...sink) {
	v.converter = v.newConverter(v.tools.ffmpeg, v.job(v.lines), sinks...)
	v.converter.TooSlow = v.relieve
	v.regrowth.rest()
	v.describe()
}

// job returns the conversion for the video's present shape and so many lines.
func (v *videoRoute) job(lines int) ffmpeg.Job {
	ladder, height := v.tools.ladder, v.survey.height()
	if ladder == nil {
		kbit := ffmpeg.ScaleKbit(usualKbit, v.survey.pixels(height)/(usualWidth*usualHeight))
		if v.track.Codec == feed.H264 && v.track.Kbit != 0 { // the fleet has been sized for that, if it is credible
			kbit = min(max(v.track.Kbit, kbit/3), kbit*3)
		}
		ladder = ffmpeg.Ladder{{Height: height, Kbit: kbit, Codec: feed.H264}}
	}
	job, _ := ladder.Within(height, lines).From(v.track.Codec)
	return job
}

// resize fits the next child to the video's shape and to the cores. A feed that is on air gets leastLines even if the cores are taken.
func (v *videoRoute) resize() {
	v.regrowth.rest()
	v.regrowth.lines = 0
	v.claim(true)
	v.converter.SetJob(v.job(v.lines))
	v.describe()
}

// relieve gives a machine that has not kept up less to do. Playable video goes back to passing untouched.
func (v *videoRoute) relieve() {
	if v.mostLines = fewer(v.lines); v.flaw != nil && v.flaw.playable && v.out.setCodec(v.layer, carried[v.track.Codec]) {
		v.treatment = passing
		return
	}
	v.resize()
}

func (v *videoRoute) stopConverting() {
	v.regrowth.rest()
	v.converter.Close()
	v.tools.cores.set(&v.share, 0)
	v.report(note{impaired: true, text: v.flaw.unmended(errTooSlow).Detail})
	v.converter, v.sentAs, v.backlog, v.flawed = nil, 0, ffmpeg.Backlog{}, true
	v.untouched = newLoggedLayer(v.out, v.layer, carried[v.track.Codec])
}

func (v *videoRoute) remedy() string {
	if v.flaw == nil {
		return "give the gateway more cores, or send a smaller picture"
	}
	return "give the gateway more cores, or " + v.flaw.remedy
}

// describe says why the video is converted, and whether that falls short.
func (v *videoRoute) describe() {
	switch trouble := v.converter.Trouble(); {
	case trouble != nil:
		v.report(note{converting: true, impaired: true, text: fmt.Sprintf("the video freezes, since converting it to %d lines keeps failing: %s (ffmpeg: %v)", v.lines, v.remedy(), trouble)})
	case v.lines < v.fullLines():
		v.report(note{converting: true, impaired: true, text: fmt.Sprintf("the video is converted to %d lines, since the gateway could not keep up with %d: %s. It grows again once the machine has room", v.lines, v.fullLines(), v.remedy())})
	case v.flaw != nil && v.flaw.beside:
		v.report(note{converting: true, text: "the video passes untouched, and is also converted to H.264, since it " + v.flaw.problem})
	case v.flaw != nil:
		v.report(note{converting: true, text: fmt.Sprintf("the video is converted, since it %s. To save the cores and the delay, %s", v.flaw.problem, v.flaw.remedy)})
	default:
		v.report(note{converting: true})
	}
}

func (v *videoRoute) report(n note) {
	switch news := v.notes.set(v.layer, n); {
	case news && n.impaired:
		v.out.log.Warn(n.text, "track", v.layer)
	case news && n.text != "":
		v.out.log.Info(n.text, "track", v.layer)
	}
}

func (v *videoRoute) close() {
	v.stopBeside()
	if v.converter != nil {
		v.regrowth.rest()
		v.converter.Close()
		v.tools.cores.set(&v.share, 0)
	}
	v.notes.set(v.layer, note{})
}

func newLoggedLayer(out *outlet, index int, codec media.Codec) *layer {
	warnings := rate.Sometimes{Interval: warningInterval}
	return newLayer(codec, func(cause error) {
		warnings.Do(func() { out.log.Warn("the video freezes until its next keyframe", "track", index, "because", cause) })
	})
}

// videoSink takes one of a converter's outputs.
func videoSink(out *outlet, index int, codec media.Codec) sink {
	layer := newLoggedLayer(out, index, codec)
	return func(packet feed.Packet) error {
		frame, err := layer.take(packet)
		if frame != nil {
			out.writeVideo(index, packet.PTS, frame)
		}
		return err
	}
}
