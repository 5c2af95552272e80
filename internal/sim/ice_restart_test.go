package sim

import (
	"net/http"
	"net/netip"
	"regexp"
	"slices"
	"time"

	"github.com/pion/stun/v4"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/rtc/transport"
)

// restartingWire restarts ICE for our client, which cannot. From then on it is the client's ICE agent.
// Like Firefox, it follows a nomination only to a later candidate.
type restartingWire struct {
	dial.Wire
	receiver dial.Receiver
	viewer   *watcher

	shown         transport.Candidate // that the client takes for its path
	local, remote transport.Credentials
	candidates    []transport.Candidate // nil until the first restart is answered
	selected      int
}

func restartable(v *watcher) *restartingWire {
	r := &restartingWire{viewer: v}
	v.wire = func(open func(dial.Receiver) dial.Wire, receiver dial.Receiver) dial.Wire {
		r.receiver = receiver
		r.Wire = open(r)
		return r
	}
	return r
}

func credentialsIn(sdp string) transport.Credentials {
	value := func(name string) string {
		return regexp.MustCompile(`a=ice-` + name + `:(\S+)`).FindStringSubmatch(sdp)[1]
	}
	return transport.Credentials{Ufrag: value("ufrag"), Password: value("pwd")}
}

// restart asks a door until it has an answer, and then checks every candidate as RFC 8489 has it.
func (r *restartingWire) restart(door *server) {
	r.local = transport.NewCredentials()
	reply := r.viewer.world.insist(r.viewer, door, "a=ice-ufrag:"+r.local.Ufrag+"\r\na=ice-pwd:"+r.local.Password+"\r\n", iceRestart)
	if reply == "" {
		return
	}
	r.remote, r.candidates, r.selected = credentialsIn(reply), nil, 0
	for _, found := range regexp.MustCompile(` udp \d+ (\S+) (\d+)`).FindAllStringSubmatch(reply, -1) {
		r.candidates = append(r.candidates, transport.Candidate{Addr: netip.MustParseAddrPort(found[1] + ":" + found[2])})
	}
	for pause := 100 * time.Millisecond; pause < time.Second; pause *= 2 {
		for _, candidate := range r.candidates {
			r.check(candidate, stun.NewTransactionID())
		}
		time.Sleep(pause)
	}
}

func (r *restartingWire) check(to transport.Candidate, id [stun.TransactionIDSize]byte) {
	r.Wire.Send(to, stun.MustBuild(stun.BindingRequest, stun.NewTransactionIDSetter(id), stun.NewUsername(r.remote.Ufrag+":"+r.local.Ufrag),
		stun.RawAttribute{Type: stun.AttrUseCandidate}, stun.NewShortTermIntegrity(r.remote.Password), stun.Fingerprint).Raw)
}

func (r *restartingWire) Send(to transport.Candidate, datagram []byte) {
	m := new(stun.Message)
	switch isSTUN := stun.IsMessage(datagram) && stun.Decode(datagram, m) == nil; {
	case r.candidates == nil:
		if r.Wire.Send(to, datagram); !isSTUN {
			r.shown = to
		}
	case !isSTUN:
		r.Wire.Send(r.candidates[r.selected], datagram)
	case m.Type == stun.BindingRequest && to == r.shown:
		r.check(r.candidates[r.selected], m.TransactionID)
	}
}

func (r *restartingWire) Receive(at mono.Time, from transport.Candidate, datagram []byte) {
	m := new(stun.Message)
	success := func(password string) []byte {
		return stun.MustBuild(m, stun.BindingSuccess, stun.NewShortTermIntegrity(password), stun.Fingerprint).Raw
	}
	switch {
	case r.candidates == nil || !stun.IsMessage(datagram) || stun.Decode(datagram, m) != nil:
	case m.Type == stun.BindingRequest:
		if r.Wire.Send(from, success(r.local.Password)); m.Contains(stun.AttrUseCandidate) {
			r.selected = max(r.selected, slices.Index(r.candidates, from))
		}
	case m.Type == stun.BindingSuccess:
		from, datagram = r.shown, success(r.viewer.answer.Password)
	}
	r.receiver.Receive(at, from, datagram)
}

// insist sends a PATCH for a viewer's session until that is confirmed, and returns the reply's body.
func (w *world) insist(v *watcher, door *server, body string, header http.Header) string {
	for began := now(); now() < began+calmPeriod; time.Sleep(300 * time.Millisecond) {
		status, reply := w.askAbout(v, v.signaller.Client, door, http.MethodPatch, body, header)
		if status < http.StatusMultipleChoices {
			return reply
		} else if status != http.StatusServiceUnavailable {
			break
		}
	}
	w.failf("viewer %d could not change its session by %v", v.id, now())
	return ""
}
