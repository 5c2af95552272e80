package ingest

import (
	"time"

	"spillway.example/spillway/internal/ingest/feed"
	"spillway.example/spillway/internal/media/codec/av1"
)

// Many browsers cannot play HEVC or AV1 with 10 bits, and those that can save bits by it. So if that is a feed's only video, it passes, and is converted to H.264 beside that.

// startBeside begins at a keyframe, if the video needs that and the feed has no other. Without the cores, it tries again at the next.
func (v *videoRoute) startBeside(keyframe feed.Packet) {
	var reason *flaw
	if v.track.Codec == feed.HEVC {
		reason = errHEVC
	} else if v.track.Codec == feed.AV1 && av1.IsDeep(keyframe.Data) {
		reason = errDeepAV1
	}
	if reason == nil || !v.out.setBeside(true) {
		return
	}
	second := &route{place: place{v.track, v.stream, 1}, out: v.out}
	beside := newVideoRoute(second, v.tools, v.notes)
	beside.survey.add(v.track.Codec, keyframe)
	if err := beside.mend(reason, keyframe); err != nil {
		v.out.setBeside(false)
		v.report(note{impaired: true, text: refusalOf(err).Detail})
		v.flawed = true
		return
	}
	v.beside = beside
}

// feedBeside passes a picture on to the second layer, and stops that once it has had time to yield its last.
func (v *videoRoute) feedBeside(picture feed.Packet) {
	if b := v.beside; b != nil && (picture.PTS-handOverTime > time.Duration(b.until.Load()) || b.write(picture) != nil) {
		v.stopBeside()
	}
}

// endBeside ends the second layer where the untouched one ends, since the video is now converted in its own.
func (v *videoRoute) endBeside() {
	if v.beside == nil || v.treatment != handingOver {
		v.stopBeside()
		return
	}
	v.out.setBeside(false)
	v.beside.until.Store(int64(v.from - time.Millisecond))
}

func (v *videoRoute) stopBeside() {
	if v.beside != nil {
		v.beside.close()
		v.out.setBeside(false)
		v.beside = nil
	}
}
