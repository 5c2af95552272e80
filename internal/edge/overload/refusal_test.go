package overload

import (
	"testing"
	"time"
)

// A takeover's handshakes take much of the core for a moment, so more layers are lowered than need be. The lab believes "full" from 90% of a core.
func TestAnEdgeThatRefusesGivesItsLoweredViewersAllThatItsCoreCarries(t *testing.T) {
	m := newModel(1).carrying(1000).seat(850)
	m.offer(300, true)
	m.core = 0.7
	m.run(group)
	m.core = 1
	m.run(2 * group)
	for range 8 {
		if _, busy := m.run(group); m.offer(1, false) == 0 && (busy < 0.9 || busy > 0.97) {
			t.Fatalf("it refuses with the core %.1f%% busy and %d viewers lowered", 100*busy, m.Lowered)
		}
	}
	if m.run(time.Second); m.shed > 0 {
		t.Errorf("%d were shed", m.shed)
	}
}
