# A loss that all viewers share lowers hundreds of them for 20 s

State: fixed

Found by: a model tester's scenario, in which 1,600 viewers on mixed links lose a tenth of their packets for 3 s, and the low bitrates of `scale/event` with 160,000

**How it showed.** Between 58 and 91% of the viewers stayed clean, against 96 to 98% before edges looked for shared bottlenecks.

**Cause.** There were three, all in `edge/overload`.

1. Viewers whose own links queue every keyframe look like a group behind one bottleneck, and get a limit of about those links' sum. That does no harm. But a group with a limit took any later loss for its bottleneck's, and fell to what it was being sent, again and again.
2. Among hundreds of viewers who lose packets, some match any pattern. A model of 930 with unrelated losses formed a group in 100 runs of 100.
3. A new group of which most suffered started at a third of its rate, even if everybody else suffered alike. Others then joined it.

**Fix.** While most of an edge's viewers are in trouble, a group's loss counts only beyond twice that of the others. A group forms only if its members' troubles are less likely than the number of ways to pick them explains. It starts low only if fewer than two in five of the others suffer.

| Build | Clean, for each seed |
|---|---|
| 1483a7da | 97.9 and 97.6% |
| 0.8.0 | 87.8% |
| With only the first change | 93.2 and 93.1% |
| With all three | 97.4, 96.4 and 96.8% |

The machine was shared and busy, and its host can steal time.

**Wrong guesses.** We first asked that a group's moments stand out from the others in the whole audience. The onset of any shared loss passes that.
We then compared every group's loss with the others', at all times. But one provider's viewers are often in several groups, which then excused each other: 15 of 240 seeds of `providers-are-congested` failed. With the vote, four do, as about three did before. Three of the four are its known long gap.

**Cost.** A policer that only some viewers share is not found while most of the others lose half as much.

**Tests.** `TestALossThatAllShareLowersNoGroup` and `TestViewersWithLossesOfTheirOwnFormNoGroup`.

On a quiet machine, three seeds left 97.4 to 97.8% clean. [What taints the rest](../full-edges-on-a-quiet-machine.md) is mostly a repair that the viewer's own link loses for 0.7 s.
