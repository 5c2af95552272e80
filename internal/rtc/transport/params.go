// Package transport carries WebRTC media: ICE-lite, DTLS and SRTP over one port.
//
// An Endpoint is a few shards. Each is one goroutine with one socket, and owns
// the sessions whose packets the kernel steers to it, so the packet path takes
// no lock. Handshakes run beside the shards. DTLS and Keys also stand alone,
// for clients and for the links between nodes.
package transport

import (
	"crypto/rand"
	"net/netip"
)

// Credentials are one side's ICE user name fragment and password.
type Credentials struct {
	Ufrag    string
	Password string
}

// NewCredentials returns unguessable credentials.
func NewCredentials() Credentials {
	return Credentials{Ufrag: rand.Text()[:16], Password: rand.Text()}
}

// Remote is what an offer says about the peer's transport.
type Remote struct {
	Credentials
	Fingerprint string // as in SDP: "sha-256 AB:CD:..."
	Passive     bool   // the peer offered a=setup:passive, so we start the handshake
	Sends       bool   // the peer is a sender, and not a viewer
	// Brittle marks a sender that, once its handshake is done, stalls at any record and repeats none. See dtls_last.go.
	Brittle bool
	// HeedsGoodbye marks a viewer that is known to act on a close_notify at once.
	HeedsGoodbye bool
	Turns        Turns // nil if its handshake need not wait
	// HasFlag marks a viewer whose ICE role can be read without changing it. libjuice's cannot. See flag.go.
	HasFlag bool `codec:",omitempty"`
}

// Turns paces a handshake.
type Turns interface {
	// Flight waits until the next flight may be worked on, and returns what to call when that is over.
	Flight() (done func())
}

// Local is what the answer says about ours.
type Local struct {
	Credentials
	Fingerprint string
	Active      bool // a=setup:active; otherwise passive
	Candidates  []Candidate
}

// Candidate is an address at which peers can reach the endpoint.
type Candidate struct {
	Addr netip.AddrPort
	TCP  bool
}
