package fleet

import (
	"log/slog"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/hashicorp/memberlist"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/protocol"
)

func TestANodeOfAnotherProtocolIsNoMember(t *testing.T) {
	t.Parallel()
	ring, listen := newRing(t), netip.MustParseAddrPort(anyPort)
	old := start(t, "old", anyPort, ring)
	upgraded := testkit.Must(Join(Config{
		Self: Member{Name: "new", Version: "v9"}, Protocol: protocol.NewAgreement(protocol.Range{Oldest: 90, Newest: 91}),
		Listen: listen, Advertise: listen, Ring: ring, Log: slog.New(slog.DiscardHandler),
	}))
	defer upgraded.crash()
	<-old.exchange(upgraded.Addr())
	<-upgraded.exchange(old.Addr())
	for _, f := range []*Fleet{old, upgraded} {
		if err := f.Mismatch(); len(f.View().Alive) != 1 || err == nil || !strings.Contains(err.Error(), "v9") || !strings.Contains(err.Error(), "90-91") {
			t.Errorf("%s has the members %v, and says %v", f.config.Self.Name, f.View().Alive, err)
		}
	}
}

func TestANodeWhoseDescriptionCannotBeReadIsRefusedByName(t *testing.T) {
	f := &Fleet{config: Config{Self: Member{Version: "v9"}, Log: slog.New(slog.DiscardHandler)}}
	err := f.NotifyAlive(&memberlist.Node{Name: "edge-3", Meta: []byte(`[{"r":["edge"],"v":"v0.6.0","c":"spillway-calls/2 links/3"}]`)})
	if err == nil || f.Mismatch() == nil || !strings.Contains(err.Error(), "edge-3") || !strings.Contains(err.Error(), "cannot share a fleet with this node's v9") {
		t.Errorf("it is refused with %v", err)
	}
}

func TestANodeIsAMisfitInAFleetThatSendsNoGreeting(t *testing.T) {
	for age, misfit := range map[time.Duration]bool{0: true, 2 * foundWithin: false} {
		f := &Fleet{config: Config{Log: slog.New(slog.DiscardHandler)}}
		f.standing.startedAt = mono.Now().Add(-age)
		if err := f.NotifyAlive(&memberlist.Node{Name: "old", Meta: []byte(`[]`)}); err == nil || f.Misfit() != misfit {
			t.Errorf("%v after its start, it is a misfit: %v", age, f.Misfit())
		}
	}
}
