package transport

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/pressure"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/rtc/udp"
)

// sameSecret stands for a finished handshake.
type sameSecret struct{}

func (sameSecret) ExportKeyingMaterial(_ string, _ []byte, length int) ([]byte, error) {
	return make([]byte, length), nil
}

func TestOnlyAReportThatIsAloneInItsPacketMayBeSkipped(t *testing.T) {
	report := []byte{0x8f, 205, 0, 4, 19: 0}
	nack := testkit.Must((&rtcp.TransportLayerNack{Nacks: make([]rtcp.NackPair, 2)}).Marshal())
	for _, profile := range []Profile{AESGCM, AESCM} {
		keys := testkit.Must(NewKeys(sameSecret{}, profile, true))
		skip := reportSkip{mono.Never, keys.RTCPOverhead()}
		for _, c := range []struct {
			compound []byte
			lone     bool
		}{{report, true}, {nack, false}, {slices.Concat(report, nack), false}, {slices.Concat(nack, report), false}} {
			if sealed := testkit.Must(keys.SealRTCP(slices.Clone(c.compound))); skip.covers(mono.Start, 0, sealed) != c.lone {
				t.Errorf("%v: %x is a lone report: %v", profile, c.compound, !c.lone)
			}
		}
	}
}

// reportCounter is a handler that counts the RTCP packets that it is shown.
type reportCounter struct {
	Handler
	opened int
}

func (r *reportCounter) RTCP(mono.Time, *Conn, []byte) { r.opened++ }

func TestACrowdedShardSkipsTheSameReportsAsAnyOther(t *testing.T) {
	at := func(port uint16) path {
		return path{Path: udp.Path{Peer: netip.AddrPortFrom(netip.IPv6Loopback(), port)}}
	}
	connect := func(s *shard, from path) *Conn {
		session := new(Session)
		c := &session.conn
		c.session, c.handler, c.dtls, c.settled = session, new(reportCounter), new(DTLS), true
		c.keys = testkit.Must(NewKeys(sameSecret{}, AESGCM, false))
		session.adopt(s).claim(from, session)
		c.moveTo(from)
		return c
	}
	now := mono.Start.Add(time.Millisecond)
	for name, test := range map[string]struct {
		event  func(c *Conn)
		opened int
		heard  bool
	}{
		"nothing happens":              {func(*Conn) {}, 0, true},
		"the time is over":             {func(c *Conn) { c.SkipReports(now) }, 1, true},
		"but the shard is behind":      {func(c *Conn) { c.SkipReports(now); c.shard().pressure = pressure.Backlogged }, 0, true},
		"another peer takes the slot":  {func(c *Conn) { connect(c.shard(), at(1+skipSlots)).SkipReports(mono.Never) }, 0, true},
		"the session leaves the path":  {func(c *Conn) { c.moveTo(at(2)) }, 1, false},
		"another session has the path": {func(c *Conn) { connect(c.shard(), at(1)) }, 0, false},
	} {
		for _, others := range []int{0, crowd + 1} {
			s := newShard(new(Endpoint), nil)
			for range others {
				s.timers.push(nil, mono.Never, Routine)
			}
			c, peer := connect(s, at(1)), testkit.Must(NewKeys(sameSecret{}, AESGCM, true))
			c.heard = mono.Start
			c.SkipReports(mono.Never)
			test.event(c)
			s.receive(now, at(1), testkit.Must(peer.SealRTCP([]byte{0x8f, 205, 0, 4, 19: 0})))
			if opened := c.handler.(*reportCounter).opened; opened != test.opened || (c.heard == now) != test.heard {
				t.Errorf("%s, beside %d sessions: %d opened, heard: %v", name, others, opened, c.heard == now)
			}
		}
	}
}
