package node

import (
	"net/http"
	"time"

	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/rtc/transport"
)

// sit is offer for a viewer that must be granted a session, and connects to it. It has the certificate of viewerOffer.
func (c *cluster) sit(door *Node, path string) response {
	c.Helper()
	local := dial.NewLocal(viewerIdentity)
	reply := c.expect(c.do(http.MethodPost, door.self.URL+path, local.Offer(viewerLines),
		"Content-Type", "application/sdp", "Authorization", "Bearer "+c.token(token.Watch, token.AnyBroadcast)), http.StatusCreated, "")
	v := &idleViewer{connected: make(chan struct{})}
	loop := dial.NewLoop(func(now mono.Time) mono.Time { return v.peer.Tick(now) })
	loop.Do(func(now mono.Time) {
		v.peer = dial.NewPeer(now, local, testkit.Must(dial.ParseAnswer(reply.body)), dial.Options{}, loop.Wire(v), v)
	})
	c.Cleanup(func() { loop.Do(func(mono.Time) { v.peer.Close() }) })
	select {
	case <-v.connected:
	case <-time.After(ample):
		c.Fatal("the viewer did not connect")
	}
	return reply
}

// idleViewer answers ICE checks, which keeps its seat, and ignores its media.
type idleViewer struct {
	peer      *dial.Peer
	connected chan struct{}
}

func (v *idleViewer) Connected(mono.Time)              { close(v.connected) }
func (*idleViewer) RTCP(mono.Time, []byte)             {}
func (*idleViewer) RTP(mono.Time, *rtp.Header, []byte) {}
func (*idleViewer) Failed(mono.Time, error)            {}

func (v *idleViewer) Receive(now mono.Time, from transport.Candidate, datagram []byte) {
	v.peer.Receive(now, from, datagram)
}
