# A healthy edge with a handful of viewers is found degraded

Ids: none

State: open

Found by: `go test ./internal/sim -run Schedules/lines-added-under-faults -seeds 800`, in one seed

**How it showed.** All eight viewers lost 3% of their packets. A second after a drain, three of one edge's four suffered, and that edge was emptied.

**Cause.** It was not traced. The likely one is that `worseThan` in `edge/outlier` asks for no significance while no peer has a troubled viewer. Three of four against none of four is a 7% chance.

**Option, not tried.** Ask for a chance under 2% in that case. That would delay the verdict in a rehearsal with a few viewers.

**Test.** None. Any change moves the seed.
