// Package bulletin carries a short text from an edge to its viewers: the list of a broadcast's live streams.
//
// The text travels in the packet and octet counts of RTCP sender reports, which a page can read in getStats(). Those are sent
// whether or not media flows, and need no state that would have to migrate. Nothing is acknowledged: the parts are repeated
// for ever, and a reader takes the text once its parts add up. See journal/lines.md. web/assets/player/bulletin.js is the page's reader.
package bulletin

import (
	"encoding/binary"
	"hash/fnv"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// Part is the two counts of one report. Its first byte is a mark and an index, and the other seven are data.
// Part 0 has the text's length in three bytes and its 32-bit FNV-1a hash. The text follows from part 1, padded with zeros.
type Part uint64

const (
	mark      = 0xc0 // a true count of packets takes over a month to get there
	partBytes = 7
	maxParts  = 60
	// MaxText is the longest text that is sent. Of a longer one only part 0 is, which tells a reader when to ask a front door again.
	MaxText = (maxParts - 1) * partBytes
	// Blank is sent by an edge that has no text yet.
	Blank Part = 0xff << 56

	// Step is how long a track repeats one part. A page reads its counters every 100 to 150 ms.
	Step = 200 * time.Millisecond
	// leastRepeats is about how often a change is sent at that pace before the pace slackens.
	leastRepeats = 3
)

// Counts returns the part that a report's counts hold, and false if they are true counts.
func Counts(packets, octets uint32) (Part, bool) {
	return Part(packets)<<32 | Part(octets), packets>>24&mark == mark
}

func (p Part) index() int { return int(p>>56) &^ mark }

// Bulletin is one text. It never changes, and all its viewers share it.
type Bulletin struct {
	text  string
	parts []Part
	since mono.Time
}

// New returns the bulletin of a text that is news at the given time.
func New(now mono.Time, text string) *Bulletin {
	data := binary.BigEndian.AppendUint64(nil, uint64(len(text))<<32|uint64(hash([]byte(text))))[1:]
	if len(text) <= MaxText {
		data = append(data, text...)
	}
	b := &Bulletin{text: text, since: now}
	for chunk := range slices.Chunk(data, partBytes) {
		part := [1 + partBytes]byte{mark | byte(len(b.parts))}
		copy(part[1:], chunk)
		b.parts = append(b.parts, Part(binary.BigEndian.Uint64(part[:])))
	}
	return b
}

func hash(text []byte) uint32 {
	h := fnv.New32a()
	h.Write(text)
	return h.Sum32()
}

// Text returns what it says.
func (b *Bulletin) Text() string { return b.text }

// Part returns what one of a session's tracks carries in a step. Each track goes through all the parts, from a start of its own.
// The Bulletin may be nil.
func (b *Bulletin) Part(step, track, tracks int) Part {
	if b == nil {
		return Blank
	}
	return b.parts[(step+track*b.steps(tracks))%len(b.parts)]
}

// Interval returns the longest time between two steps. It grows with the text's age, so that a change is repeated about four times before the usual reports take over.
func (b *Bulletin) Interval(now mono.Time, tracks int) time.Duration {
	return max(Step, now.Sub(b.since)/time.Duration(max(b.steps(tracks), leastRepeats)))
}

// steps returns how many it takes so many tracks to carry all the parts.
func (b *Bulletin) steps(tracks int) int { return (len(b.parts)-1)/max(tracks, 1) + 1 }

// Reader puts a text together from parts that come in any order, with any lost. The zero Reader has none.
type Reader struct {
	data []byte // of the latest part of each index
}

// Read takes a part, and returns the text if that part has completed a new one.
func (r *Reader) Read(p Part) (text string, complete bool) {
	at := p.index() * partBytes
	if p.index() >= maxParts {
		return "", false
	}
	var part [1 + partBytes]byte
	binary.BigEndian.PutUint64(part[:], uint64(p))
	r.data = append(r.data, make([]byte, max(at+partBytes-len(r.data), 0))...)
	if slices.Equal(r.data[at:at+partBytes], part[1:]) {
		return "", false
	}
	copy(r.data[at:], part[1:])
	end := partBytes + int(binary.BigEndian.Uint32(r.data)>>8)
	if end > len(r.data) || hash(r.data[partBytes:end]) != binary.BigEndian.Uint32(r.data[3:]) {
		return "", false
	}
	return string(r.data[partBytes:end]), true
}
