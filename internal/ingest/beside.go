package ingest

import (
	"spillway.example/spillway/internal/ingest/feed"
)

// Many browsers cannot play HEVC, and those that can save bits by it. So a feed's only video passes in HEVC, and is converted to H.264 beside that.

// startBeside begins at a keyframe, unless the feed has other video. Without the cores, it tries again at the next.
func (v *videoRoute) startBeside(keyframe feed.Packet) {
	if !v.out.setBeside(true) {
		return
	}
	second := &route{place: place{v.track, v.stream, 1}, out: v.out}
	beside := newVideoRoute(second, v.tools, v.notes)
	beside.survey.add(v.track.Codec, keyframe)
	if err := beside.mend(errHEVC, keyframe); err != nil {
		v.out.setBeside(false)
		v.report(note{impaired: true, text: refusalOf(err).Detail})
		v.flawed = true
		return
	}
	v.beside = beside
}

func (v *videoRoute) stopBeside() {
	if v.beside != nil {
		v.beside.close()
		v.out.setBeside(false)
		v.beside = nil
	}
}
