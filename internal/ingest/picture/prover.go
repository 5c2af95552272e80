package picture

import (
	"time"

	"golang.org/x/time/rate"

	"spillway.example/spillway/internal/ingest/feed"
	"spillway.example/spillway/internal/media/codec/h264"
	"spillway.example/spillway/internal/media/codec/h264/slicedata"
)

// opaqueAfter pictures in a row that cannot be read show that a track is not plain H.264, and has not just had some damaged.
const opaqueAfter = 3

// prover reads the slices of an H.264 track's open picture.
type prover struct {
	budget *rate.Limiter
	parser slicedata.Parser

	proof *h264.Proof
	units [][]byte // those that the proof has taken
	taken int      // and their bytes
	torn  bool     // the last of them has turned out to go on, so the picture is read again at its end

	legible    bool // a picture has been read whole, so one that cannot be read is damaged
	unreadable int  // pictures in a row
}

func newProver(budget *rate.Limiter) *prover {
	return &prover{budget: budget, proof: h264.NewRecutter(nil).NewProof()}
}

// covers takes all that has come of the picture, and reports whether that is proved whole.
func (p *prover) covers(picture []byte) bool {
	p.extend(picture)
	return !p.torn && p.proof.Verdict() == h264.Whole
}

// accepts takes a picture that has ended, and reports whether it may go on.
func (p *prover) accepts(picture []byte) bool {
	if p.extend(picture); p.torn {
		p.reset()
		p.extend(picture)
	}
	switch p.proof.Verdict() {
	case h264.Whole:
		p.legible, p.unreadable = true, 0
	case h264.Short: // encrypted data reads as a short slice now and then
		return !p.legible && p.unreadable > 0
	case h264.Unreadable:
		p.unreadable++
		p.legible = p.legible && p.unreadable < opaqueAfter
		return !p.legible
	case h264.Pending, h264.Overfull: // it was beyond the budget, or has more than it needs
	}
	return true
}

func (p *prover) extend(picture []byte) {
	if len(picture) <= p.taken {
		return
	}
	fresh := picture[p.taken:]
	if p.torn = p.torn || !beginsUnit(fresh) && !isZeros(fresh); p.torn {
		return
	}
	for unit := range feed.Units(fresh) {
		p.units = append(p.units, unit) // a whole unit is also an RTP payload
	}
	p.taken = len(picture)
	if reading := p.proof.Extend(p.units); reading != nil && p.budget.AllowN(time.Now(), len(fresh)) {
		reading.Read(&p.parser)
	}
}

// reset begins the next picture.
func (p *prover) reset() { p.proof, p.units, p.taken, p.torn = p.proof.Next(), nil, 0, false }

func isZeros(data []byte) bool {
	for range feed.Units(data) {
		return false
	}
	return true
}
