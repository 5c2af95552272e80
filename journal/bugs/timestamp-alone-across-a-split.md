# A client that crossed a split with a timestamp alone saw pictures again

Ids: leads-9 of f187c207, claim-2

State: partly fixed

Found by: a model tester (leads)

**How it showed.** A stock viewer went back by 1.4 to 1.7 s, on the side of a standby that was 2.4 s later.

**Cause.** Without a name, the edge began at the first keyframe after the request, and skipped no trail.

**Fix.** It skips the trail while it suspects a split, and for 3 s after. A split takes time to notice, so it also does within 3 s of a takeover.

Sides that have never met suspect no split, and a suspicion lapses after an hour. Two more signs cover those. An edge skips the trail while its fleet has a voter or an origin that it does not list.
A voter whose machine refuses connections does not count. At first it did, and one stopped voter made every restarted edge skip (claim-2).
It also does if the timestamp lies among its own frames and falls on none, since each publication puts its frames on ticks of its own.

**Cost.** Such a client waits that much longer, also if the other side is only a dead machine. So does one that moves while it is still catching up after a join, since those frames get timestamps of their own.

**Not knowing now counts against the mover.** A timestamp from an origin whose clock was seconds apart lay among no frames, and so passed for an ordinary failover. So did any at an edge that had only just fetched the stream.
The edge now skips the trail unless it has a sign that the mover is of its own side. One sign is a ticket whose edges the door knows, since a split from those would be noticed. The other is a timestamp of a frame that the edge has had.
The cache keeps frames for only 3 s, so the edge keeps 1,536 timestamps for each stream, across publications. That costs 6 kB a stream.

| Rule | Who pays the trail in an ordinary failover |
|---|---|
| Always skip | Every client without names. That breaks P4 for all of the audit's viewers |
| Skip without a ticket | Half of the audit's viewers |
| **Skip with neither a ticket nor a known timestamp** | A client with no ticket, at an edge that was not carrying the stream |

A ticket does not overrule frames at hand that the timestamp falls between. Letting it would spare those who move just after a join, but would rest on every split from a known edge being noticed in time.

**The limit.** A timestamp from an unknown side can equal one of this side's by chance, which at 30 frames a second is 1 in 1,500. That offer is the same as one of an ordinary failover without a ticket, so only the second rule above covers it.

**Why no rule removes it at no cost.** The two offers have the same bytes, and the edge has had the same messages before each, since the other side has never reached its fleet. So it must treat them alike.
Nor can origins keep their ticks apart. A picture's time has 3,000 ticks at 30 frames a second, and sides that have never met cannot share those out.
What remains is to skip the trail for every client with neither a ticket nor `seen=`, which would break P4 in each of their ordinary failovers. Either of the two rules the repeat out.

**Tests.** `TestAViewerWhoCrossesASplitWithATimestampAloneSeesNothingTwice`, `TestAViewerWithATimestampAloneSeesNothingTwiceBetweenSidesThatNeverMet`, `TestATimestampThatFallsOnNoFrameIsTakenForAnotherSides` and `TestATimestampFromAnUnknownSideWithAnotherClockRepeatsNothing`, which was the expected failure.
`TestATimestampFromAnUnknownSideThatFallsOnAFrameRepeatsNothing` shows the limit, and is expected to fail.

**Review.** A model reviewer who did not write the change found that the test of sides that never met now tells its edges of a voter that they have not met, as `HasStrangers` does in a real node.
It therefore covers less. The two tests with `crossUnnoticed` cover edges that have no such sign, and one of them is the expected failure.

A second one accepted the later change. The former expected failure is now a plain test with the same clock and seeds, and the new one is a narrower case that never passed.
