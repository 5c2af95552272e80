package fleet

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
)

// Nodes compare these values, and each works them out for itself.
func TestEveryReleaseDerivesTheSameValues(t *testing.T) {
	ring, member := ringOf(t, "the secret of the recorded values"), Member{Name: "edge-1", Link: netip.MustParseAddrPort("192.0.2.1:7947")}
	present := []string{
		"alias " + member.Alias(),
		"voters " + listID([]string{"a:7946", "b:7946", "c:7946"}),
		fmt.Sprintf("members %x", newView([]Member{member}, nil).digest),
		fmt.Sprintf("gossip %x", ring.Keys(secret.Gossip)),
		fmt.Sprintf("calls %x", ring.Keys(secret.Calls)),
		fmt.Sprintf("links %s %x", ring.PSKName(), testkit.Must(ring.PSK(ring.PSKName()))),
	}
	if recorded := testkit.Golden(t, "testdata/derived.txt", present); !slices.Equal(present, recorded) {
		t.Errorf("got %q, want %q. %s", present, recorded, testkit.GoldenAdvice)
	}
}
