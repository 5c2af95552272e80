# Bursts of loss on a sparse stream lowered thousands of viewers for up to 40 s

State: fixed

Found by: the lab's run of `scale/breadth`, with 400,000 viewers

**How it showed.** 3,746 viewers had too low a bitrate, after 10 s in which every link lost 2% in bursts of four. No link had a limit.
On each edge they came in cohorts of 20 to 300 with the same times: about 40 s on the lowest layer, or a few seconds there and about 14 s on the middle one.

**Cause.** They were put in [groups](../one-connection.md) by chance. With one packet a frame, one burst on a viewer's own link fills three or more bins of its pattern, and among 5,000 viewers dozens have one at the same time.
Such a group is harmless until it gets a limit. It got one in two ways, which both counted one burst several times.

1. If the bursts took a keyframe, the members all "suffered", and the group began at its floor. It then climbed slowly.
2. Four lossy trains were enough for a trial, and one viewer's burst is four trains. The loss then ended by itself, which passed for a policer. A policer is remembered for 40 s.

The estimator of each viewer's own link was not the cause. In the edge's rig it lowered none of 9,000 viewers, on six such streams and links.

**Fix.** The edge counts runs of losses. A viewer suffers from loss only from its second run within a second. A group's loss must have four runs, unless far more of its members are losing at once than the loss of the edge's other viewers explains.

These are from a model of the groups alone, with 16 seeds each. It has no pacing, and its layers change at once.

| Audience, with no shared link | Most lowered at once, mean: before | After |
|---|---|---|
| The scenario's, 5,000 viewers | 62 | 0 |
| 1,000 with a browser's feedback | 15 | 0 |
| 2,000 who lose 5% in bursts of 8 | 158 | 0 |
| 2,000 at 30 frames a second, 3% in bursts of 10 | 102 | 0 |
| 2,000 at 5 frames a second, 3% in bursts of 4 | 199 | 0 |

| Audience, of whom some share a policer | Seconds until half of those are lowered, median and worst: before | After |
|---|---|---|
| 10 frames a second, 100 of 2,000 | 3.1, 4.3 | 3.2, 5.5 |
| The same, 30 of 2,000 | 2.4, 4.0 | 2.5, 4.3 |
| The same, 200 of 2,000, and all links lose 2% in bursts | 2.6, 3.8 | **3.3, and two seeds took over 15** |
| 30 frames a second of one packet, 60 of 300 | 0.75, 1.4 | **1.2,** 1.5 |
| Of two packets | 0.6, 0.7 | 0.6, 1.2 |
| Of four packets, 30 of 500 | 2.1, 4.2 | 2.1, 4.2 |

The same 57 seeds of `providers-are-congested` passed before and after, with no long gap. The scenario itself was not run again.

**Tried and dropped.**

| Try | Outcome |
|---|---|
| Only the start of a run enters a viewer's pattern | Nobody was lowered by chance. But a policer drops the same viewers' trains every time, so on the sparse stream it was hardly ever found |
| Only the rule for suffering | 1 viewer was lowered in 12 seeds of the scenario's audience, but 71 an edge at 30 frames a second |
| Only four runs, with no exception | 52 an edge were still lowered in the scenario's audience, and 5 of 12 seeds missed the small policer |
| Both, with an exception for eight viewers who lose at once | 6 of 16 seeds missed it |

**What remains.**

- A group that has a real policer still takes in viewers who only happen to lose packets with it, and keeps them low. In the lossy audience above that is 87 for each edge, and was 145.
- Nothing was changed in how fast a real group climbs back. After a policer that takes 40 s, where the target after a fault is 10.
- 146 viewers of one restarted edge were still low at the end of the run. The ones that we looked at fell after the loss had ended, and we did not trace why.

**Tests.** `TestBurstsOfLossOnASparseStreamLowerNobody` and `TestAPolicerThatSomeViewersOfASparseStreamShareIsFound`. The second passes without the fix too. It asks for a mean over its seeds, since single seeds miss the policer before and after.
