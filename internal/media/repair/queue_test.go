package repair

import "testing"

func TestAQueueGivesEachNumberOnceOldestFirstAndIsBounded(t *testing.T) {
	var q Queue
	for _, seq := range []uint16{1, 65535, 0, 1, 65534} {
		q.Add(seq)
	}
	if got := [...]uint16{q.Pop(), q.Pop(), q.Pop(), q.Pop()}; got != [...]uint16{65534, 65535, 0, 1} || len(q) > 0 {
		t.Errorf("got %v, and %v are left", got, q)
	}
	for seq := range uint16(1000) {
		q.Add(seq)
	}
	if len(q) != maxQueued {
		t.Errorf("it holds %d", len(q))
	}
}
