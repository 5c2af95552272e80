package dial

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"time"

	"github.com/pion/stun/v4"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/rtc/transport"
)

const (
	// checkInterval paces the first checks. They go on until the handshake is done, whose
	// own flights are too few to tell a burst of loss from a dead server within a second.
	checkInterval = 100 * time.Millisecond
	// answeredInterval follows an answer. In a rush thousands wait for their handshake, and each answer displaces media.
	// Checks that go unanswered then follow at recheckInterval, so that more fit in the second than a burst takes.
	answeredInterval, recheckInterval = 250 * time.Millisecond, 50 * time.Millisecond
	// Once a first check is overdue, up to hurriedChecks follow faster, since a viewer gives up sooner still on a server that has never answered.
	hurriedInterval, hurriedChecks = 30 * time.Millisecond, 16
	// The last of them goes in lastCallCopies. It is far cheaper than the second join that would follow.
	lastCallCopies = 12
	// tcpDelay is UDP's head start: enough for a long round trip, or a few lost checks.
	tcpDelay = 400 * time.Millisecond
	// consentInterval is how often a browser confirms a working path.
	consentInterval = 2500 * time.Millisecond
	// quietInterval is the silence that prompts an early check. It exceeds an edge's
	// heartbeat, and is short enough to move the path after a change of address
	// before the viewer gives the edge up.
	quietInterval = 300 * time.Millisecond
	// Chromium checks every weakInterval until it is answered, and then every settlingInterval until its handshake is done.
	weakInterval, settlingInterval = 62 * time.Millisecond, 1250 * time.Millisecond
	// backupRetries is how often a check to a backup edge is repeated after the path is chosen (RFC 8489, 6.2.1).
	backupRetries = 6
	// checkPriority is that of a peer-reflexive candidate (RFC 8445, 5.1.2.1).
	checkPriority = 110<<24 | 65535<<8 | 255
)

// agent is a controlling ICE agent with one local candidate. It takes the first
// of the server's candidates that answers. Like a browser, it later follows a server that wins the controlling role and nominates another.
type agent struct {
	wire          Wire
	local, remote transport.Credentials
	candidates    []transport.Candidate
	unheard       []transport.Candidate // the backup edges that have yet to respond, and so may not know our address
	refused       []transport.Candidate // those that have
	retries       int                   // of checks to the unheard
	tieBreaker    [8]byte
	controlled    bool // a server has won the controlling role
	browser       bool

	path     transport.Candidate
	selected bool
	secured  bool      // the handshake on the path is done
	tcpAt    mono.Time // when TCP candidates join in
	checked  mono.Time // when the last check left
	answered mono.Time // when the last answer came
	heard    mono.Time // when anything authentic last came
	rtt      time.Duration

	// sent holds the recent checks; an answer to an older one is ignored.
	sent []check
}

type check struct {
	id [stun.TransactionIDSize]byte
	at mono.Time
}

func newAgent(now mono.Time, wire Wire, local transport.Credentials, answer *Answer) agent {
	a := agent{wire: wire, local: local, remote: answer.Credentials, candidates: answer.Candidates, heard: now, tcpAt: now}
	if slices.ContainsFunc(a.candidates, func(c transport.Candidate) bool { return !c.TCP }) {
		a.tcpAt = now.Add(tcpDelay)
	}
	a.unheard = slices.Clone(answer.Backups)
	rand.Read(a.tieBreaker[:])
	return a
}

// tick sends the checks that are due, and returns when the next are.
func (a *agent) tick(now mono.Time) mono.Time {
	if now >= a.due() {
		a.check(now)
	}
	return a.due()
}

func (a *agent) due() mono.Time {
	switch {
	case a.browser && !a.selected:
		return a.checked.Add(weakInterval)
	case a.browser && !a.secured:
		return a.checked.Add(settlingInterval)
	case a.browser:
		return a.checked.Add(consentInterval)
	case !a.selected && len(a.sent) > 1 && len(a.sent) < hurriedChecks:
		return a.checked.Add(hurriedInterval)
	case !a.selected:
		return a.checked.Add(checkInterval)
	case !a.secured:
		return max(a.checked.Add(recheckInterval), a.answered.Add(answeredInterval))
	}
	return min(a.checked.Add(consentInterval), max(a.heard, a.checked).Add(quietInterval))
}

// check nominates in every request, which saves a round trip.
func (a *agent) check(now mono.Time) {
	const remembered = 2 * hurriedChecks
	request := stun.MustBuild(stun.TransactionID, stun.BindingRequest,
		stun.NewUsername(a.remote.Ufrag+":"+a.local.Ufrag),
		stun.RawAttribute{Type: stun.AttrICEControlling, Value: a.tieBreaker[:]},
		stun.RawAttribute{Type: stun.AttrUseCandidate},
		stun.RawAttribute{Type: stun.AttrPriority, Value: binary.BigEndian.AppendUint32(nil, checkPriority)},
		stun.NewShortTermIntegrity(a.remote.Password), stun.Fingerprint)
	a.checked = now
	if len(a.sent) == remembered {
		a.sent = slices.Delete(a.sent, 0, 1)
	}
	a.sent = append(a.sent, check{id: request.TransactionID, at: now})
	if a.selected {
		a.wire.Send(a.path, request.Raw)
		if a.retries++; a.retries > backupRetries {
			a.unheard = nil
		}
		for _, backup := range a.unheard {
			a.wire.Send(backup, request.Raw)
		}
		return
	}
	for _, candidate := range a.candidates {
		if slices.Contains(a.refused, candidate) {
			continue
		}
		if !candidate.TCP || now >= a.tcpAt {
			a.wire.Send(candidate, request.Raw)
		}
		for i := 1; i < lastCallCopies && !a.browser && !candidate.TCP && len(a.sent) == hurriedChecks; i++ {
			a.wire.Send(candidate, request.Raw)
		}
	}
}

func (a *agent) receive(now mono.Time, from transport.Candidate, datagram []byte) {
	var message stun.Message
	if stun.Decode(datagram, &message) != nil {
		return
	}
	switch message.Type {
	case stun.BindingRequest:
		a.answer(now, from, &message)
	case stun.BindingSuccess, stun.BindingError:
		a.confirm(now, from, &message)
	}
}

// answer replies to the checks of a server that runs full ICE, or of a backup edge.
func (a *agent) answer(now mono.Time, from transport.Candidate, request *stun.Message) {
	integrity := stun.NewShortTermIntegrity(a.local.Password)
	if integrity.Check(request) != nil {
		return
	}
	kind, attribute := stun.BindingSuccess, stun.Setter(&stun.XORMappedAddress{IP: from.Addr.Addr().AsSlice(), Port: int(from.Addr.Port())})
	// In a role conflict, the larger tie-breaker gets the controlling role (RFC 8445, 7.3.1.1).
	if theirs, _ := request.Get(stun.AttrICEControlling); bytes.Compare(theirs, a.tieBreaker[:]) > 0 {
		if a.controlled = true; a.secured && request.Contains(stun.AttrUseCandidate) {
			a.follow(now, from)
		}
	} else if theirs, err := request.Get(stun.AttrICEControlled); err == nil && a.controlled {
		if a.controlled = bytes.Compare(theirs, a.tieBreaker[:]) > 0; a.controlled {
			kind, attribute = stun.BindingError, stun.CodeRoleConflict
		}
	}
	if reply, err := stun.Build(request, kind, attribute, integrity, stun.Fingerprint); err == nil {
		a.wire.Send(from, reply.Raw)
	}
}

// follow moves to a backup edge that has nominated itself. As in Firefox, that must come later in the answer than the present path,
// so a nomination that is replayed or late moves nothing. The last edge may yet answer the checks that it was sent, and those answers mean nothing.
func (a *agent) follow(now mono.Time, to transport.Candidate) {
	if slices.Index(a.candidates, to) > slices.Index(a.candidates, a.path) {
		a.path, a.heard, a.sent = to, now, nil
	}
}

func (a *agent) confirm(now mono.Time, from transport.Candidate, reply *stun.Message) {
	i := slices.IndexFunc(a.sent, func(c check) bool { return c.id == reply.TransactionID })
	if i < 0 || stun.NewShortTermIntegrity(a.remote.Password).Check(reply) != nil {
		return
	}
	if backup := slices.Index(a.unheard, from); backup >= 0 {
		a.unheard, a.refused = slices.Delete(a.unheard, backup, backup+1), append(a.refused, from)
	}
	if reply.Type == stun.BindingError {
		return
	}
	a.answered, a.heard, a.rtt = now, now, now.Sub(a.sent[i].at)
	switch {
	case !a.selected:
		a.path, a.selected = from, true
	case from != a.path:
		// The server may have followed this slower check to its path: call it back.
		a.check(now)
	}
}

// keepTCP drops the UDP candidates.
func (a *agent) keepTCP(now mono.Time) {
	a.candidates = slices.DeleteFunc(slices.Clone(a.candidates), func(c transport.Candidate) bool { return !c.TCP })
	a.tcpAt, a.unheard = now, nil
}
