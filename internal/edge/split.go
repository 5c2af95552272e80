package edge

import "spillway.example/spillway/internal/media"

// Sided is an Upstream that knows when its fleet may be cut in two.
type Sided interface {
	// Beyond reports whether it may be, and the stream has no sender on this side.
	Beyond(media.StreamID) bool
}

// stranded reports whether all that the viewer watches may be on the other side of a cut, where only it can look.
func (v *viewer) stranded() bool {
	upstream := v.edge.upstream.Load()
	if upstream == nil {
		return false
	}
	side, stranded := (*upstream).(Sided)
	for i := range v.streams {
		stranded = stranded && side.Beyond(v.streams[i].id)
	}
	return stranded
}
