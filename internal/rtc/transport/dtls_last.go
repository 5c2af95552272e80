package transport

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/dtls/v3/pkg/protocol/recordlayer"
	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
)

// ffmpeg takes no DTLS record once its handshake is done: one late copy of our last flight, and it sends a packet
// every 5 s for good. Nor does it repeat its own last flight. This file is what it takes to connect in spite of both.
// See journal/last-flight.md.

const (
	// lastFlightGap is the least wait for a sign that the last flight arrived. It is under the second
	// after which OpenSSL repeats a flight, so that its first repeat is answered.
	lastFlightGap = 800 * time.Millisecond
	// finishedGrace is how long the peer's Finished may trail its media before we do without it.
	finishedGrace = 100 * time.Millisecond
)

// ignoredRecord is empty and of no known version, so a peer must discard it in silence (RFC 6347, section 4.1.2.7).
var ignoredRecord = []byte{byte(protocol.ContentTypeHandshake), 0xfe, recordlayer.FixedHeaderSize - 1: 0}

// lastFlight spaces the copies of the flight that ends the peer's handshake.
type lastFlight struct {
	previous mono.Time // when the flight before it first left
	gap      time.Duration
	next     mono.Time
}

// form returns what may leave now of a datagram of the handshake, or nil.
//
// ffmpeg knows DTLS by a datagram's first header, but only once its handshake is done. So it takes a last flight that
// follows an ignored record, and then no copy of that, whether we or the network made it.
// The copies that are spaced go bare, since a stack may drop a whole datagram for such a record.
func (f *lastFlight) form(now mono.Time, datagram []byte, brittle bool) []byte {
	first := f.gap == 0
	switch allowed := f.allows(now, datagram); {
	case brittle && changesCipher(datagram) && (first || !allowed):
		return slices.Concat(ignoredRecord, datagram)
	case allowed:
		return datagram
	}
	return nil
}

// allows reports whether a datagram of the handshake may leave now.
func (f *lastFlight) allows(now mono.Time, datagram []byte) bool {
	switch {
	case !changesCipher(datagram):
		if f.previous == 0 {
			f.previous = now
		}
		return true
	case f.gap == 0:
		roundTrip := now.Sub(f.previous) // or more, if something was lost
		f.gap = max(lastFlightGap, roundTrip*3/2)
	case now < f.next:
		return false
	}
	f.next = now.Add(f.gap)
	return true
}

// changesCipher reports whether a datagram holds a ChangeCipherSpec, as only each side's last flight does.
func changesCipher(datagram []byte) bool {
	records, _ := recordlayer.UnpackDatagram(datagram)
	return slices.ContainsFunc(records, func(record []byte) bool {
		return protocol.ContentType(record[0]) == protocol.ContentTypeChangeCipherSpec
	})
}

// errOverheard ends a handshake in which media has stood in for the server's Finished.
var errOverheard = errors.New("the peer has finished the handshake")

// overhear takes a sender's RTP packet that has come before the end of the handshake. If the server's Finished does not follow,
// an authentic packet stands in for it. Pion exports keys only once it has written our Finished, and so has checked that
// the certificate in the SDP signed the key exchange. The extended master secret (RFC 7627) binds the keys to all that either side
// has said, so the packet shows what the Finished would. RFC 5764 (section 5.1) does not allow this, so only ffmpeg gets it.
func (d *DTLS) overhear(packet []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	live := d.live
	if !d.config.Client || !d.config.Brittle || live == nil || live.conn == nil || live.overhearing {
		return
	}
	live.overhearing, packet = true, bytes.Clone(packet)
	time.AfterFunc(finishedGrace, func() {
		authentic := opens(live.conn, packet)
		d.mu.Lock()
		defer d.mu.Unlock()
		if live.overhearing = authentic; authentic {
			live.interrupt(errOverheard)
		}
	})
}

// opens reports whether a client's handshake has keys yet, and they open the packet.
func opens(conn *dtls.Conn, packet []byte) bool {
	state, _ := conn.ConnectionState()
	profile, _ := conn.SelectedSRTPProtectionProfile()
	keys, err := NewKeys(&state, profile, true)
	if err == nil {
		_, err = keys.OpenRTP(packet, new(rtp.Header))
	}
	return err == nil
}
