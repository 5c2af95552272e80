package sim

import (
	"bytes"
	"io"
	"net/http"
	"net/netip"
	"time"

	"github.com/pion/stun/v4"

	"spillway.example/spillway/internal/base/mono"
)

// These schedules bring about the known issues in which backups do not keep a session alive.
func init() {
	schedules["death-after-a-busy-failover"] = schedule{edgeDiesAfterABusyFailover, 10}
	addKnownIssue("a-passive-client-connects-too-soon", edgeDiesAsAPassiveClientConnects, `neither video nor word`)
	addKnownIssue("an-aborted-handshake-brings-no-video", stockClientLosesItsHandshake, `was told of the failure, but has no video`)
	addKnownIssue("consent-lapses-at-an-interim-edge", selectedEdgeStaysAway, `no consent check was answered`)
}

// addKnownIssue adds a schedule that must fail for the reason within its first 30 seeds.
func addKnownIssue(name string, play func(*world), reason string) {
	provoke(name, play, reason, 30)
}

// edgeDiesAfterABusyFailover has our clients reconnect to edges whose joins wait for the processor, and then kills one of those.
func edgeDiesAfterABusyFailover(w *world) {
	w.startMigrating(3, func(l *layout) { l.sound, l.costs = false, slower(measured, 1, 25) })
	restartSecond, restartThird := w.kill(w.edges[1]), w.kill(w.edges[2]) // so that the first sessions cannot migrate
	time.Sleep(2 * time.Second)
	crowd := w.seatCalmly(40)
	restartSecond()
	restartThird()
	time.Sleep(4 * time.Second)
	w.kill(w.edges[0])
	time.Sleep(2 * resumeWithin)

	began := now()
	w.kill(w.edges[1])
	time.Sleep(resumeWithin)
	w.expectNoOffers(crowd.watchingAt(began), began)
}

// stockClientLosesItsHandshake does not take the alert for a reason, since other edges had room.
func stockClientLosesItsHandshake(w *world) {
	edgeDiesInAHandshake(w)
	w.expect(w.viewers, 0, "was told of the failure, but has no video", func(v *watcher) bool { return v.stock && wasAborted(v) && len(v.frames) == 0 })
}

// passiveOffers makes a client the server of its DTLS handshake.
type passiveOffers struct{ http.RoundTripper }

func (p passiveOffers) RoundTrip(r *http.Request) (*http.Response, error) {
	if r = r.Clone(r.Context()); r.Method == http.MethodPost {
		r.Body = io.NopCloser(bytes.NewReader(bytes.ReplaceAll(must(io.ReadAll(r.Body)), []byte("a=setup:actpass"), []byte("a=setup:passive"))))
	}
	return p.RoundTripper.RoundTrip(r)
}

// edgeDiesAsAPassiveClientConnects kills an edge while a stock client's last flight is on its way, so no backup has the keys.
func edgeDiesAsAPassiveClientConnects(w *world) {
	w.startMigrating(3)
	v := &watcher{world: w, tickAt: mono.Never, stock: true, browser: true, record: record{came: now(), left: forever}}
	w.viewers = audience{v}
	v.begin() // its offer leaves once this goroutine sleeps
	v.signaller.Client.Transport = passiveOffers{v.signaller.Client.Transport}
	for v.connected == 0 {
		if time.Sleep(time.Millisecond); now() > v.came+startWithin {
			w.failf("the client did not connect")
			return
		}
	}
	w.kill(w.edge(v.edgeAt(now())))
	time.Sleep(resumeWithin)
	w.expect(w.viewers, 0, "had neither video nor word of the failure", func(v *watcher) bool { return !v.watchesAt(now()) && !wasAborted(v) })
}

// selectedEdgeStaysAway leaves a stock client at an interim edge.
func selectedEdgeStaysAway(w *world) {
	w.startMigrating(2)
	crowd := w.seatOn(w.edges[0], 1)
	w.drain(w.edges[0])()
	time.Sleep(4 * time.Second)
	w.drain(w.edges[1])
	w.expectConsent(crowd)
}

// expectConsent waits for as long as real clients keep a session whose consent checks go unanswered (RFC 7675).
// The simulated one does not end its session for that, so this watches the wire for the answers.
func (w *world) expectConsent(crowd audience) {
	const consentLasts = 25 * time.Second
	answeredAt, tap := map[netip.Addr]time.Duration{}, w.network.Tap
	w.network.Tap = func(from, to netip.AddrPort, datagram []byte) {
		tap(from, to, datagram)
		if m := new(stun.Message); stun.IsMessage(datagram) && stun.Decode(datagram, m) == nil && m.Type == stun.BindingSuccess {
			answeredAt[to.Addr()] = now()
		}
	}
	time.Sleep(consentLasts + resumeWithin)
	w.expect(crowd.watchingAt(now()), 0, "had video, but no consent check was answered", func(v *watcher) bool { return now()-answeredAt[v.machine.Addr()] > consentLasts })
}
