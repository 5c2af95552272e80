package audience

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/rtc/transport"
)

// Conduct is how a viewer treats the server.
type Conduct uint8

// The first four are ordinary viewers, and are judged. The others are there to disturb them, and are not.
const (
	Polite        Conduct = iota
	Roam                  // changes its UDP port every 5 s, as a phone changes networks
	Stock                 // offers none of our flags, and never asks again once it has had a session, like a plain WHEP page
	Vanish                // leaves without a word
	FloodNACKs            // asks for its last 256 packets again, 100 times a second
	FloodPLIs             // asks for keyframes 100 times a second
	Garbage               // sends 1,000 malformed datagrams a second from its session's port
	HalfHandshake         // sends the first datagram of each handshake and no more
	NeverConnect          // sends offers and nothing else
	StopReading           // reads nothing after its first second, yet goes on sending RTCP; meant for TCP
)

var conductNames = []string{
	"polite", "roam", "stock", "vanish", "flood-nacks", "flood-plis", "garbage", "half-handshake", "never-connect", "stop-reading",
}

const (
	roamInterval  = 5 * time.Second
	floodInterval = 10 * time.Millisecond
	floodedNACKs  = 256
	garbageBurst  = 10
	stuckAfter    = time.Second
	stuckInterval = 250 * time.Millisecond
)

func (c Conduct) String() string { return conductNames[c] }

// MarshalText writes the conduct's name.
func (c Conduct) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText reads a conduct's name.
func (c *Conduct) UnmarshalText(text []byte) error {
	i := slices.Index(conductNames, string(text))
	if i < 0 {
		return fmt.Errorf("%q is none of %s", text, strings.Join(conductNames, ", "))
	}
	*c = Conduct(i)
	return nil
}

// Judged reports whether the promises hold for such a viewer.
func (c Conduct) Judged() bool { return c <= Vanish }

// curt reports whether the viewer leaves its sessions for the server to time out.
func (c Conduct) curt() bool { return c == Vanish || c == HalfHandshake || c == NeverConnect }

// staysPut reports whether the viewer makes no more requests, whatever becomes of its session.
func (v *Viewer) staysPut() bool { return v.spec.Conduct == Stock && len(v.scribe.sessions) > 0 }

// begins returns when a viewer that has just connected first acts.
func (c Conduct) begins(connected mono.Time) mono.Time {
	switch c {
	case Roam:
		return connected.Add(roamInterval)
	case StopReading:
		return connected.Add(stuckAfter)
	default:
		return connected
	}
}

// act does what the viewer's conduct calls for, and returns when to do so again.
func (v *Viewer) act(now mono.Time) mono.Time {
	switch v.spec.Conduct {
	case Roam:
		for _, w := range v.wires {
			w.rebind()
		}
		return now.Add(roamInterval)
	case StopReading:
		v.stopReading()
		v.core.AskAgain(now, 1)
		return now.Add(stuckInterval)
	case FloodNACKs:
		v.core.AskAgain(now, floodedNACKs)
	case FloodPLIs:
		v.core.AskKeyframes(now)
	case Garbage:
		for _, w := range v.wires {
			w.sendGarbage(uint64(now))
		}
	default:
		return mono.Never
	}
	return now.Add(floodInterval)
}

func (v *Viewer) stopReading() {
	v.stuck = true
	for _, w := range v.wires {
		deaf := make(chan struct{})
		w.deaf.CompareAndSwap(nil, &deaf)
	}
}

// sendGarbage sends random bytes that begin like each of the protocols on the port.
func (w *wire) sendGarbage(seed uint64) {
	beginnings := [][]byte{{0, 1}, {22, 0xfe, 0xfd}, {0x80, 96}, {0x81, 205}, {}}
	random := rand.New(rand.NewPCG(seed, uint64(w.viewer.spec.ID)))
	for i := range garbageBurst {
		datagram := make([]byte, 1+random.IntN(1400))
		for j := range datagram {
			datagram[j] = byte(random.Uint32())
		}
		copy(datagram, beginnings[i%len(beginnings)])
		w.Send(w.peer, datagram)
	}
}

// withholds reports whether the viewer's conduct keeps a datagram from the server.
func (w *wire) withholds(datagram []byte) bool {
	switch w.viewer.spec.Conduct {
	case NeverConnect:
		return true
	case Vanish:
		return w.viewer.left
	case HalfHandshake:
		handshake, greeted := transport.Classify(datagram) == transport.KindDTLS, w.greeted
		w.greeted = greeted || handshake
		return handshake && greeted
	default:
		return false
	}
}
