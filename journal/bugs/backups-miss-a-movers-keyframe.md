# One backup asks for a keyframe too early for another

State: fixed

Found by: [`scale/breadth`](../the-collapse-at-400000.md), where a dead edge's gap was 3.0 s at the 99th percentile, and then by a model in the simulation.

**How it showed.** Two of 16 busy edges fell silent. Most of their 95 viewers had a gap of 1.1 to 1.5 s, and a fifth had one of 3.1 to 3.3 s.

| After the fault | What happened |
|---|---|
| 0.86 to 1.03 s | The terms ended. Each backup counts from the last renewal that it heard |
| 0.94 to 1.3 s | The backups won their elections and seated the sessions |
| 1.01 s | The earliest had the sender asked for a keyframe, 0.13 s after its own term |
| 1.1 s | That came. The latest backups could not tell that the dead edge had not sent it |
| 3.1 s | Their viewers got the next |

So the term took 1 s, the election 0.1 s, and the missed keyframe 2 s. Viewers who had to ask a door were back in 2.1 s.

**Cause.** The wait of 0.13 s allowed for one edge's prompt renewals. A late renewal, or a second edge that fails a moment later, spreads the terms further. With the short term such a miss cost 2.3 s, which no limit noticed.

**Fix.** The wait grows by a third of the term's margin, to 0.36 s with the long term. The term is unchanged, so late calls freeze no more than they did.

| Two of nine busy edges fall silent up to 0.2 s apart, in 30 seeds | Gaps over 2.5 s, of 485 | Median gap |
|---|---|---|
| Before | 40 | 1.25 s |
| After | 0 | 1.42 s |

**Cost.** The median above. A longer wait would pass the 1.5 s at which `bench/answered-failover` aims. Edges that fail further apart [still share one request](failover-waits-behind-a-request.md).
Later large runs had the same gaps with this fix, because [viewers who asked a door spent the request](../waits-in-a-failover.md). The origin now waits for the last term, and this wait is left for fleets with release 0.8.0.

**Test.** `TestUnderALongTermNoBackupAsksForAKeyframeThatAnotherCouldNotUse`.
