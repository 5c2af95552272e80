# The judge passed false refusals, and ignored a witness's wire after a cut

Ids: K40

State: fixed

Found by: checker.md and audit.md

| How it showed | Cause | Fix |
|---|---|---|
| `full` passed with 6% of the seats free, while viewers came and went | Every seat counted as taken for 250 ms after its viewer had left, beside the 2% that are forgiven | Such seats count within those 2%. One is forgiven in a fleet of any size |
| After that fix, `full` passed with 1 or 4 of 200 seats free all along, which the first judge had failed. A model tester found it | A viewer who had just left counted twice: at the edge's fullest moment, and as a goodbye on its way | A goodbye is forgiven only if holding its seat for 250 ms would have made that moment fuller. So whatever either earlier judge failed, fails |
| With `edge_shards`, `full` for the processor passed on an idle edge | A machine that was 90% busy was an excuse, though the audience had filled it | Only the edge's own time counts |
| `full` for a `rush` passed on an idle path | Any limited path and 20 requests were an excuse | The path must have been half full |
| After a cut, a session could repeat frames or leave holes unseen | Its wire was no longer judged | The lab notes the numbers of the packets that its cut drops, and only those may be missing. The chain begins again at the next whole frame, since repairs do not show on the wire |
| In the simulation, any cut of any node ended the check of all wires | One flag for the whole run | Only a session whose own edge was cut from it is spared |

**What is still forgiven.** An edge is weighed at its fullest moment from 250 ms before the request. A witness's NACKs are excused for 3 s after a cut, and an old session may overlap the one to which the cut made the viewer move.

**Runs under the stricter judge,** once each on four shared cores. All passed: `faults/full-and-cut`, `faults/door-woken`, seven of `overload/` (`surge`, `packets-2x`, `packets-10x`, `bits-2x`, `bits-10x`, `kill-one`, `edge-returns`),
and two seeds of 60 witnesses under six cuts of 50 to 750 ms.

**Cost.** `scale/event` now breaks P4 if its audience starves an edge into refusing. It needs many machines, and was not run.

**Tests.** In `lab/check`: `TestACutExcusesOnlyWhatItDropped`, and new cases of `TestFullIsWeighedAgainstTheSeatsOfThatMoment`, `TestFirstFrameOrATrueReason` and `TestARushIsTrueOfAGrowingAudienceOrOfACrowdAtALimitedPath`. Nine cases fail with the old rules, and three with the double count.
