package cascade

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/rtc/transport"
	"spillway.example/spillway/internal/sim/virtual"
)

func TestStrangersTieUpLittleAndDisturbNoLink(t *testing.T) {
	testkit.Slow(t)
	virtual.Test(t, func(t *testing.T) {
		origin := start(t, Config{Name: "origin", Tier: Origin})
		var sink recorder
		start(t, Config{Name: "edge", Tier: Edge, Sink: &sink}, origin)
		s := publish(t, origin)
		stranger := virtual.Machine().Open(0, func(netip.AddrPort, []byte) {})
		defer stranger.Close()
		open := func() (links int) {
			origin.locked(func(mono.Time) { links = len(origin.links.byID) })
			return links
		}

		random := rand.NewChaCha8([32]byte{})
		for i := range uint32(2 * transport.MaxHalfOpen) {
			hello := append(binary.BigEndian.AppendUint32([]byte{toParent}, i), 22, 0xfe, 0xfd, 0, 0, 0, 0, 0, 0, 0, 0, 0, 99, 1)
			garbage := make([]byte, i%200)
			_, _ = random.Read(garbage)
			stranger.Send(origin.Addr(), hello)
			stranger.Send(origin.Addr(), garbage)
			time.Sleep(100 * time.Microsecond) // for them to arrive
			if links := open(); links > transport.MaxHalfOpen+2 {
				t.Fatalf("%d links are open", links)
			}
			if i%16 == 0 {
				s.send(1)
			}
		}
		if open() < 2 {
			t.Fatal("no handshake was begun")
		}
		s.reaches(t, &sink)
		testkit.Eventually(t, patience, "the handshakes are abandoned", func() bool { return open() == 1 })
	})
}

func TestSecretRotatesUnderAStandingLink(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		var current atomic.Value
		current.Store("old")
		keys := Keys{
			Current: func() []byte { return []byte(current.Load().(string)) },
			Lookup:  func(name []byte) ([]byte, error) { return append([]byte("the key named "), name...), nil },
		}
		origin := start(t, Config{Name: "origin", Tier: Origin, Keys: keys})
		s := publish(t, origin)
		var sinks [2]recorder
		for i, next := range []string{"new", "newer"} {
			start(t, Config{Name: "edge-" + next, Tier: Edge, Sink: &sinks[i], Keys: keys}, origin)
			s.send(10)
			s.reaches(t, &sinks[i])
			current.Store(next)
		}
		s.reaches(t, &sinks[0])
	})
}
