package logqueue

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

func TestAStalledReaderGetsTheFirstLinesInOrderAndACountOfTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lines, size = 3000, 1024
		reader, writer := io.Pipe()
		q := New(writer, func(out io.Writer, dropped uint64) { fmt.Fprintln(out, "dropped", dropped) })
		var want strings.Builder
		for i := range lines {
			fmt.Fprintf(q, "%*d\n", size-1, i)
			if i == 0 {
				synctest.Wait() // until the queue has met the stalled reader
			}
			if i < maxQueued/size {
				fmt.Fprintf(&want, "%*d\n", size-1, i)
			}
		}
		q.Flush(time.Second)
		go func() {
			q.Flush(time.Second)
			fmt.Fprintln(q, "next")
			q.Flush(time.Second)
			writer.Close()
		}()
		got := string(testkit.Must(io.ReadAll(reader)))
		if dropped := lines - maxQueued/size; got != fmt.Sprintf("%sdropped %d\nnext\n", &want, dropped) || q.Dropped() != uint64(dropped) {
			t.Errorf("%d were dropped, and the log ends in %q", q.Dropped(), got[len(got)-40:])
		}
	})
}
