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

// listFootprint adds the part of that which stays in one place to a list.
func (v *viewer) listFootprint(list *prefetch.List) {
	prefetch.AddUntil(list, v, &v.entry)
	prefetch.Add(list, v.streams)
	v.link.ListFootprint(list)
	for i := range v.streams {
		prefetch.AddValue(list, v.streams[i].sound)
	}
}
