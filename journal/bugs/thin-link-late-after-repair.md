# On a busy edge, viewers on thin links ran over 1 s late

Ids: N3 of f187c207

State: partly fixed

**How it showed.** In `scale/event`, viewers with a link of 3.5 Mbit/s ran 1.0 to 1.5 s behind live with no stall before it, which breaks P6. The run of 400,000 had 201 such violations.
The first was seen in a loss burst, just after a lost repair, so we blamed the repair. The others came in clusters on edges that were short of processor time, mostly with no burst.

**Cause.** A late tick sent such a link 29 kB at most, which is less than its layer needs once ticks are 0.1 s apart. And an edge that was recovering applied no deadline to frames.

**Fix and figures.** See [late-ticks.md](../late-ticks.md).

**Tests.** `TestOnABusyEdgeMovingVideoStaysWithinASecondOfLive` and `TestLateTicksKeepUpWithAThinLinksLayer` in `internal/edge`.

**What is left.** Such a viewer now freezes where it ran late, if ticks are 0.2 s late or more and its link's queue is short. `TestAStarvedEdgeDoesNotFreezeAViewerOnAThinLink` is expected to fail.
