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

**The limit.** An edge that lists every voter, and has never heard of the other side, has only the timestamp to go by. That says nothing if it falls on a frame by chance, which at 30 frames a second is 1 in 1,500.
Nor does it if the origins' clocks are seconds apart, or the edge has only just fetched the stream. The offer is then the same as that of an ordinary failover.
So only a skip at every nameless failover could cover it, which would add 2.5 s to each and break P4 in plain use.

**Tests.** `TestAViewerWhoCrossesASplitWithATimestampAloneSeesNothingTwice`, `TestAViewerWithATimestampAloneSeesNothingTwiceBetweenSidesThatNeverMet` and `TestATimestampThatFallsOnNoFrameIsTakenForAnotherSides`.
`TestATimestampFromAnUnknownSideWithAnotherClockRepeatsNothing` is expected to fail.

**Review.** A model reviewer who did not write the change found that the test of sides that never met now tells its edges of a voter that they have not met, as `HasStrangers` does in a real node.
It therefore covers less. The two tests with `crossUnnoticed` cover edges that have no such sign, and one of them is the expected failure.
