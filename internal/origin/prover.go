package origin

import (
	"errors"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/assemble"
	"spillway.example/spillway/internal/media/codec/h264"
)

// unreadableInARow pictures show that a track is no longer plain H.264, and has not just had some damaged.
const unreadableInARow = 3

var (
	errNotReadYet    = errors.New("a picture has not been read yet")
	errMissingSlices = errors.New("a picture lacks some of its slices")
	errDamagedSlice  = errors.New("a slice's data is damaged")
)

// sliceReader reads slices off the shard, in order for each track.
type sliceReader interface {
	read(slot media.TrackID, reading *h264.Reading, bytes int)
	// stop drops the readings that have not begun.
	stop()
	// usage returns its totals. Any goroutine may call it.
	usage() readUsage
	// delay returns how long the oldest unfinished reading has waited. Any goroutine may call it.
	delay(now mono.Time) time.Duration
}

// reading is what the provers of one sender's layers share.
type reading struct {
	reader       sliceReader
	exactMarkers bool // the sender has said markers=exact
	// overrun is set for good once the sender has sent more of a picture that had seemed complete.
	// Its word on markers then counts for nothing, and its pictures wait until its markers or the next picture show their end.
	overrun bool
}

func (r *reading) trustsMarkers() bool { return r.exactMarkers && !r.overrun }

// legibility is what reading has shown of a track's slice data. Test senders put noise behind real headers,
// and end-to-end encryption looks the same. Only markers can show where such a picture ends.
type legibility uint8

const (
	untried legibility = iota
	keyRead            // a keyframe has been read whole, and nothing since
	legible            // so has the picture after it. One that cannot be read is therefore damaged
	opaque             // its data is not H.264, though some may read as a short slice by chance
)

// prover decides whether the pictures of one H.264 track are whole (journal/proving-pictures-whole.md).
// RFC 6184 lets no receiver rely on the marker, so unless the sender vouches for it, every slice is read.
type prover struct {
	*reading
	slot     media.TrackID
	recutter *h264.Recutter
	current  *h264.Proof // of the frame that the assembler has in hand; nil until that needs one
	taken    int         // how many payloads current has

	legibility legibility
	unreadable int // pictures in a row
}

// examine implements assemble.Config.Examine.
func (p *prover) examine(payloads [][]byte) assemble.Extent {
	if !h264.EndsUnit(payloads[len(payloads)-1]) {
		p.overrun = p.overrun || p.exactMarkers
		return assemble.Incomplete
	}
	if p.trustsMarkers() {
		return assemble.Complete
	}
	switch verdict := p.extend(payloads).Verdict(); {
	case verdict == h264.Whole && !p.overrun:
		return assemble.Complete
	case verdict == h264.Pending, verdict == h264.Short && p.legibility != opaque:
		return assemble.Incomplete
	}
	return assemble.Unknown
}

// extend starts reading those of the current frame's payloads that are new.
func (p *prover) extend(payloads [][]byte) *h264.Proof {
	if p.current == nil {
		p.current, p.taken = p.recutter.NewProof(), 0
	}
	if reading := p.current.Extend(payloads); reading != nil {
		p.read(reading, payloads[p.taken:])
	}
	p.taken = len(payloads)
	return p.current
}

func (p *prover) read(reading *h264.Reading, payloads [][]byte) {
	bytes := 0
	for _, payload := range payloads {
		bytes += len(payload)
	}
	p.reader.read(p.slot, reading, bytes)
}

// appeal reads the picture that the recutter has just had, if that may show which parameter sets are the sender's.
func (p *prover) appeal(payloads [][]byte) {
	for _, reading := range p.recutter.Appeal(payloads) {
		p.read(reading, payloads)
	}
}

// take returns the proof of a frame that the assembler has delivered, or nil if its marker is proof enough.
func (p *prover) take(frame *assemble.Frame) (proof *h264.Proof) {
	var format h264.Format
	if first := slices.IndexFunc(frame.Payloads, format.HasPicture); first >= 0 && format.BeginsLaterSlice(frame.Payloads[first]) {
		p.overrun = true
	}
	if !p.trustsMarkers() || frame.End != assemble.Marked {
		proof = p.extend(frame.Payloads)
	}
	p.current = nil
	return proof
}

// abandon forgets a frame that the assembler has skipped.
func (p *prover) abandon() {
	p.current.Cancel()
	p.current = nil
}

// judge returns nil if the track's next picture may leave, and otherwise why not.
func (p *prover) judge(verdict h264.Verdict, key bool, end assemble.End) error {
	switch {
	case verdict == h264.Pending:
		return errNotReadYet
	case verdict == h264.Whole:
		p.readWhole(key)
	case end == assemble.MarkerMissing, verdict == h264.Short && p.legibility != opaque:
		return errMissingSlices
	case verdict == h264.Overfull:
		p.overrun = true
	case p.legibility == legible && p.unreadable+1 < unreadableInARow:
		p.unreadable++
		return errDamagedSlice
	default:
		p.legibility = opaque
	}
	return nil
}

func (p *prover) readWhole(key bool) {
	switch p.unreadable = 0; {
	case p.legibility == keyRead, p.legibility == legible:
		p.legibility = legible
	case key:
		p.legibility = keyRead
	default:
		p.legibility = untried
	}
}
