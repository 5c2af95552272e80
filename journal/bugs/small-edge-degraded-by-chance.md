# A healthy edge with a handful of viewers is found degraded

Ids: K88

State: fixed

Found by: `go test ./internal/sim -run Schedules/lines-added-under-faults -seeds 800`, in one seed

**How it showed.** All eight viewers lost 3% of their packets. A second after a drain, three of one edge's four suffered, and that edge was emptied.

**Cause.** It was not traced. The likely one is that `worseThan` in `edge/outlier` asks for no significance while no peer has a troubled viewer. Three of four against none of four is a 7% chance.

**Fix.** A verdict now needs a chance under 3% in that case.

**Cost.** With two edges of four viewers each, all four must suffer. The same seeds of `unwell-edge` and `unwell-lossy` passed before and after.

**Test.** `TestAHandfulOfViewersMakeAVerdictOnlyIfChanceWouldSeldomDealThemSo`. The 800 seeds were not run again, since any change moves the one that failed.
