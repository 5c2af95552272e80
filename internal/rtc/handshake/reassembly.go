package handshake

import (
	"encoding/binary"

	message "github.com/pion/dtls/v3/pkg/protocol/handshake"
)

const (
	// longestFlight is in messages.
	longestFlight = 5
	// maxMessage holds a certificate for the largest key, or a hello with post-quantum shares, twice over.
	maxMessage = 8 << 10
)

// whole is a message, with the header that it has when it is not fragmented.
type whole []byte

func (m whole) kind() message.Type { return message.Type(m[0]) }
func (m whole) body() []byte       { return m[message.HeaderLength:] }

func uint24(b []byte) int { return int(b[0])<<16 | int(binary.BigEndian.Uint16(b[1:])) }

func appendHeader(to []byte, kind message.Type, number uint16, length int) []byte {
	l0, l1, l2 := byte(length>>16), byte(length>>8), byte(length)
	return append(to, byte(kind), l0, l1, l2, byte(number>>8), byte(number), 0, 0, 0, l0, l1, l2)
}

type fragment struct {
	message.Header
	data []byte
}

// cutFragment returns the first fragment of a record's content, if it lies within the record and within its message.
func cutFragment(content []byte) (f fragment, rest []byte, ok bool) {
	if f.Unmarshal(content) != nil {
		return f, nil, false
	}
	rest = content[message.HeaderLength:]
	if int(f.FragmentLength) > len(rest) || f.FragmentOffset+f.FragmentLength > f.Length {
		return f, nil, false
	}
	f.data = rest[:f.FragmentLength]
	return f, rest[f.FragmentLength:], true
}

// reassembly puts a flight's fragments together, however they are ordered, repeated or cut.
type reassembly struct {
	next    uint16 // the number of the first waiting message
	waiting [longestFlight]partial
}

type partial struct {
	message whole // nil until a fragment has come
	missing int   // bytes
	arrived []bool
}

// add takes a fragment of the next message, or of a later one.
func (r *reassembly) add(f fragment) {
	place, length := int(f.MessageSequence-r.next), int(f.Length)
	if place >= longestFlight || length > maxMessage {
		return
	}
	p := &r.waiting[place]
	if p.message == nil {
		p.message = appendHeader(make([]byte, 0, message.HeaderLength+length), f.Type, f.MessageSequence, length)[:message.HeaderLength+length]
		p.missing = length
	}
	if p.missing == 0 || p.message.kind() != f.Type || len(p.message.body()) != length {
		return
	}
	copy(p.message.body()[f.FragmentOffset:], f.data)
	if len(f.data) == length {
		p.missing = 0
		return
	}
	if p.arrived == nil {
		p.arrived = make([]bool, length)
	}
	for i := range f.data {
		if seen := &p.arrived[int(f.FragmentOffset)+i]; !*seen {
			*seen, p.missing = true, p.missing-1
		}
	}
}

// take returns the next message, if it is whole.
func (r *reassembly) take() (whole, bool) {
	p := r.waiting[0]
	if p.message == nil || p.missing > 0 {
		return nil, false
	}
	copy(r.waiting[:], r.waiting[1:])
	r.waiting[longestFlight-1], r.next = partial{}, r.next+1
	return p.message, true
}
