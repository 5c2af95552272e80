package standby

import (
	"slices"

	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/media"
)

// noteLeft takes the publications that an owner's sessions have left. A renewal whose reply was lost names them again.
func (o *ownerState) noteLeft(names []media.PublicationName) {
	for _, name := range names {
		if !slices.Contains(o.left, name) {
			o.left = append(o.left, name)
		}
	}
}

// forgetLeft takes those out of a won session's last lease, which then says what the owner's would if it had not known the stream's publication.
// The lease may be passed on. One whose state cannot be read is left alone, since no edge can take over from it.
func (r *replica) forgetLeft() {
	var state message.State
	left := r.left
	if r.left = nil; len(left) == 0 || r.latest.State.Unpack(&state) != nil {
		return
	}
	for _, streams := range [...][]message.Stream{state.Streams, state.Late} {
		for i := range streams {
			if place := &streams[i].Place; slices.Contains(left, place.Name) {
				place.Name, place.Parked, place.Guarded = 0, false, false
			}
		}
	}
	r.latest.State, _ = message.Pack(&state) // without a state, the takeover fails
}
