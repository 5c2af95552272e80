package edge

import "spillway.example/spillway/internal/base/prefetch"

// prefetch starts loading what a tick will touch.
func (v *viewer) prefetch() {
	prefetch.Until(v, &v.entry)
	prefetch.Slice(v.streams)
	v.link.Prefetch()
	for i := range v.streams {
		s := &v.streams[i]
		if s.video.Prefetch(); s.sound != nil {
			prefetch.Value(s.sound)
		}
	}
}
