package synth

import (
	"bytes"
	"encoding/binary"
	"errors"
)

var (
	// ErrNoTruth means that the frame lacks its beginning, or is not synthetic.
	ErrNoTruth = errors.New("the frame carries no truth")
	// ErrDamaged means that the frame is not what its truth says. The Truth beside it is unverified.
	ErrDamaged = errors.New("the frame is damaged")
)

// NAL unit types (H.264 table 7-1) and RTP payload structures (RFC 6184 section 5.2).
const (
	nalDelta     = 1
	nalKey       = 5
	nalSEI       = 6
	nalSPS       = 7
	nalPPS       = 8
	nalDelimiter = 9
	nalFiller    = 12
	nalAggregate = 24
	nalFragment  = 28

	nalTypeMask   = 0x1f
	fragmentStart = 0x80
	fragmentEnd   = 0x40
)

// Reader verifies one frame after another from its RTP payloads, however they were cut.
// It keeps no payload and never allocates. The zero value is ready.
type Reader struct {
	digest      digest
	header      [1]byte // the header of the unit being reassembled, here so that it stays off the heap
	fragmenting bool
	malformed   bool
	sps, pps    bool
	begun       bool // it has had a payload of AV1
}

// Add takes the next H.264 payload of the frame, without RTP header or padding.
func (r *Reader) Add(payload []byte) {
	if len(payload) == 0 {
		return
	}
	kind := payload[0] & nalTypeMask
	if kind == nalFragment {
		r.addFragment(payload)
		return
	}
	r.malformed = r.malformed || r.fragmenting
	if kind == nalAggregate {
		r.addAggregate(payload[1:])
	} else {
		r.addPart(payload[0], payload)
	}
}

// HasParameterSets reports whether the frame so far has brought an SPS and a PPS, or AV1's sequence header.
func (r *Reader) HasParameterSets() bool { return r.sps && r.pps }

// Finish returns the truth of the frame that was added, and makes ready for the next.
func (r *Reader) Finish() (Truth, error) {
	t, err := r.verify()
	*r = Reader{}
	return t, err
}

// Audio verifies one Opus packet. No video frame may be under way.
func (r *Reader) Audio(payload []byte) (Truth, error) {
	r.digest.write(payload)
	return r.Finish()
}

func (r *Reader) verify() (Truth, error) {
	head := r.digest.kept()
	at := bytes.Index(head, []byte(truthMarker))
	if at < 0 || at+truthBytes > len(head) {
		return Truth{}, ErrNoTruth
	}
	t, checksum := parseTruth(head[at:])
	if r.malformed || r.fragmenting || t.Length != r.digest.length || checksum != uint64(r.digest.checksum(at)) {
		return t, ErrDamaged
	}
	return t, nil
}

func (r *Reader) addAggregate(units []byte) {
	for len(units) > 2 {
		end := 2 + int(binary.BigEndian.Uint16(units))
		if end == 2 || end > len(units) {
			break
		}
		r.addPart(units[2], units[2:end])
		units = units[end:]
	}
	r.malformed = r.malformed || len(units) > 0
}

func (r *Reader) addFragment(payload []byte) {
	if len(payload) < fragmentHeader {
		r.malformed = true
		return
	}
	r.beginFragment(payload)
	r.addPart(r.header[0], payload[fragmentHeader:])
}

// beginFragment takes a fragment's header.
func (r *Reader) beginFragment(payload []byte) {
	starts, ends := payload[1]&fragmentStart != 0, payload[1]&fragmentEnd != 0
	r.malformed = r.malformed || starts == r.fragmenting
	r.fragmenting = !ends
	if starts {
		r.header[0] = payload[0]&^nalTypeMask | payload[1]&nalTypeMask
		r.addPart(r.header[0], r.header[:])
	}
}

// addPart takes some of a NAL unit.
func (r *Reader) addPart(header byte, part []byte) {
	if r.counts(header) {
		r.digest.write(part)
	}
}

// counts notes a unit's kind, and reports whether the checksum covers it. It leaves out those that a server may add or repeat.
func (r *Reader) counts(header byte) bool {
	switch header & nalTypeMask {
	case nalSPS:
		r.sps = true
	case nalPPS:
		r.pps = true
	case nalDelimiter, nalFiller:
	default:
		return true
	}
	return false
}
