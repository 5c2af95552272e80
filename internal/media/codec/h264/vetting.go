package h264

import (
	"bytes"
	"errors"
)

var errDoubtedSet = errors.New("h264: a picture uses a parameter set that a dropped frame has changed")

// vetting keeps the parameter sets of a bad frame from viewers. Nothing shows whether the sender meant them, so
// neither they nor the sets that they replaced are safe to use until a sound frame has brought one or the other.
type vetting struct {
	trust
	changedAt map[uint32]uint32 // the timestamp of the frame that last changed each picture set, or its SPS
}

// trust names the picture sets that cannot be used freely.
type trust struct {
	doubted idSet // a dropped frame has changed them, so no picture that names one is passed on
	strays  idSet // no sound frame has brought them with an SPS, so they lead only the frames that name them
}

// after returns the trust that follows a sound frame.
func (t trust) after(before parameterSets, b brought) trust {
	for _, id := range b.ids {
		if t.doubted.remove(id); b.withSequence {
			t.strays.remove(id)
		} else if !before.knows(id) {
			t.strays.add(id)
		}
	}
	return t
}

// brought lists the picture sets that a frame holds.
type brought struct {
	ids          []uint32
	withSequence bool
}

func broughtBy(units [][]byte) (b brought) {
	for _, unit := range units {
		switch unit[0] & typeMask {
		case typeSPS:
			b.withSequence = true
		case typePPS:
			if id, _, err := parsePictureSet(unit); err == nil {
				b.ids = append(b.ids, id)
			}
		}
	}
	return b
}

// vet notes what the frame in hand has done to the sets.
func (r *Recutter) vet(before parameterSets, b brought, sound bool) {
	v := &r.vetting
	for _, id := range b.ids {
		oldSequence, known := before.sequenceOf(id)
		newSequence, _ := r.sets.sequenceOf(id)
		if !known {
			v.strays.add(id)
		} else if !bytes.Equal(before.pictures[id].unit, r.sets.pictures[id].unit) || !bytes.Equal(oldSequence.unit, newSequence.unit) {
			v.changedAt[id] = r.losses.now
			v.doubted.add(id)
		}
	}
	if sound {
		v.trust = v.after(before, b)
	} else if r.replaces(before.sequences) {
		r.refuseReplacement(r.losses.now)
	}
}

// Disown says that the frame with the given timestamp has turned out to be damaged, after Recut took it.
func (r *Recutter) Disown(timestamp uint32) {
	r.refuseReplacement(timestamp)
	for id, at := range r.vetting.changedAt {
		if at == timestamp {
			r.vetting.doubted.add(id)
		}
	}
}
