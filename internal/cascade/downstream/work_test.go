package downstream

import (
	"testing"
	"time"
)

func TestOnlySendingChunksCanExhaustAParent(t *testing.T) {
	const round, chunksASecond = 100 * time.Millisecond, 2000
	for name, c := range map[string]struct {
		WorkSample
		exhausted bool
	}{
		"the tree is busy":                {WorkSample{Sending: round / 20, Sent: 50, Unsent: 300}, false},
		"the workers are busy with beats": {WorkSample{Sending: round, Sent: 5000, Unsent: 3000}, false},
		"the machine stands still":        {WorkSample{Span: 5 * round, Sending: 5 * round, Sent: 100, Unsent: 300}, false},
		"they cannot send all the chunks": {WorkSample{Sending: round, Sent: 100, Unsent: 300}, true},
	} {
		var w work
		c.Span = max(c.Span, round)
		c.Busy = c.Span
		for range 5 {
			w.note(c.WorkSample)
		}
		if w.exhausted(chunksASecond) != c.exhausted {
			t.Errorf("when %s, exhausted is %v", name, !c.exhausted)
		}
	}
}
