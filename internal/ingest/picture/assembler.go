package picture

import (
	"bytes"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"spillway.example/spillway/internal/ingest/feed"
)

// slideInterval is the least time between pictures that count as slides.
const slideInterval = 240 * time.Millisecond

var startCode = []byte{0, 0, 1}

// assembler finds the pictures of one track. It takes the pieces as a stream of bytes, since a muxer may cut anywhere.
type assembler struct {
	track  feed.Track
	prover *prover // nil unless it is H.264
	stamps stamps
	fields fields

	buffer  []byte // the open picture, and what has come of the next
	scanned int    // every unit that starts before this has been taken
	open    progress
	leaders int  // where the leaders after the open picture's latest slice begin; zero if there are none
	lost    bool // something is missing before the open picture
	cuts    bool // a picture has come in several pieces

	ready []feed.Packet
}

// progress is how much has come of a picture.
type progress uint8

const (
	nothing progress = iota
	onlyLeaders
	someSlices
	headless // slices, but not the first
)

func newAssembler(track feed.Track, budget *rate.Limiter) *assembler {
	a := &assembler{track: track}
	if track.Codec == feed.H264 {
		a.prover = newProver(budget)
	}
	return a
}

// add takes the next piece, and returns the pictures that it ends.
func (a *assembler) add(piece feed.Packet) ([]feed.Packet, error) {
	if a.ready = nil; piece.AfterLoss {
		a.discard(len(a.buffer))
		a.lost = true
	}
	if len(a.buffer)+len(piece.Data) > feed.MaxFrameBytes {
		return nil, feed.ErrFrameTooLarge
	}
	a.stamps.offer(piece)
	a.cuts = a.cuts || len(a.buffer) > 0 && !beginsUnit(piece.Data) || feed.ContinuesPicture(a.track.Codec, piece.Data)
	a.buffer = append(a.buffer, piece.Data...)
	if end := a.scan(); a.open == someSlices && !a.fields.lone && a.isWhole(end) {
		a.finish(end)
	}
	return a.ready, nil
}

// scan takes the units that have begun, and returns where the open picture ends if no more of it comes.
func (a *assembler) scan() (end int) {
	for {
		found := bytes.Index(a.buffer[a.scanned:], startCode)
		if found < 0 {
			end, a.scanned = len(a.buffer), max(a.scanned, len(a.buffer)-len(startCode)+1)
			break
		}
		if a.scanned += found; len(a.buffer) < a.scanned+len(startCode)+feed.RoleBytes {
			end = a.scanned
			break
		}
		a.take()
		a.scanned += len(startCode)
	}
	if a.leaders > 0 {
		return a.leaders
	}
	return len(bytes.TrimRight(a.buffer[:end], "\x00")) // zeros may be the beginning of a start code
}

// take acts on the unit whose start code is at scanned.
func (a *assembler) take() {
	unit := a.buffer[a.scanned+len(startCode):]
	role := feed.RoleOf(a.track.Codec, unit)
	if role == feed.FirstSlice && a.open >= someSlices && !a.fields.lone {
		if a.leaders == 0 {
			a.leaders = a.scanned
		}
		a.finish(a.leaders)
	}
	a.fields.note(a.track.Codec, role, unit)
	if role == feed.Trailer {
		return
	}
	if a.open == nothing {
		a.discard(a.scanned) // what trails a picture that has gone on
		a.open = onlyLeaders
	}
	switch {
	case role == feed.Leader:
		if a.stamps.claim(); a.open >= someSlices && a.leaders == 0 {
			a.leaders = a.scanned
		}
	case a.open >= someSlices:
		a.leaders = 0
		a.stamps.release()
	case role == feed.FirstSlice:
		a.open = someSlices
		a.stamps.begin()
	default:
		a.open = headless
		a.stamps.begin()
	}
}

// isWhole reports whether the open picture can go on before the next begins.
func (a *assembler) isWhole(end int) bool {
	if a.prover != nil {
		return a.prover.covers(a.buffer[:end])
	}
	// Other codecs cannot be read here. A slide would wait for seconds, so it goes to the decoder at once unless this sender cuts pictures.
	return !a.cuts && a.stamps.interval >= slideInterval
}

// finish passes on the open picture, which ends at the given place.
func (a *assembler) finish(end int) {
	packet := feed.Packet{Track: a.track.ID, PTS: a.stamps.current.pts, DTS: a.stamps.current.dts, AfterLoss: a.lost}
	if data := slices.Clip(a.buffer[:end]); a.open == someSlices && (a.prover == nil || a.prover.accepts(data)) {
		packet.Data = data
	} else {
		packet.AfterLoss = true
	}
	a.ready, a.lost = append(a.ready, packet), false
	led := a.leaders > 0
	if a.discard(end); led {
		a.open = onlyLeaders
	}
}

// discard lets go of the start of the buffer, and with it of the open picture.
func (a *assembler) discard(end int) {
	a.buffer, a.scanned, a.open, a.leaders = a.buffer[end:], max(a.scanned-end, 0), nothing, 0
	if a.prover != nil {
		a.prover.reset()
	}
}

// beginsUnit reports whether some video begins with a start code, after any zeros.
func beginsUnit(video []byte) bool {
	zeros := len(video) - len(bytes.TrimLeft(video, "\x00"))
	return zeros >= 2 && bytes.HasPrefix(video[zeros-2:], startCode)
}
