# A drain while the only origin is down loses the audience's totals

State: fixed
Found by: a model tester, in [a campaign of random faults](untraced-findings-of-campaigns.md) (seed 59109)

**How it showed.** In a fleet of one origin and two edges, the first edge was drained, and the origin was killed 0.4 s later. Once both were back, a broadcast's total of sessions had fallen from 252 to 174. The usage for bills is on disk, and is kept apart from these totals.

**Cause.** Two nodes keep the totals in memory: here the origin and the first edge. A draining edge handed its copy only to origins, so both copies went. The run itself was not traced, but a test with the same faults loses the totals.

**Fix.** If no origin takes a hand-over, the node entrusts its records to another that stays. That one gives them to the keepers once an origin is back, since they would not ask it. Calls are added only in that case.

At first this had a call of its own. Merely registering it redrew every simulated seed, and three of the new draws met [two](first-limit-silences-a-few.md) [open](narrowed-edge-is-left-late.md) defects. It now uses the hand-over's call, which brought the old draw back. **That fixed neither defect.**

**The origin could also take the hand-over, and die** in the second before the next keeper had copied from it. So every drain now hands over to two keepers where there are two. That costs one more call in a fleet with one origin.
A restarted origin can also answer for about a second before the entrusted records reach it.

**Tests.** `TestTheTotalsOutlastADrainWhileTheOnlyOriginIsDown` in `internal/node`, and `TestTheTotalsOutlastTheOnlyOriginsDeathJustAfterADrain`.
