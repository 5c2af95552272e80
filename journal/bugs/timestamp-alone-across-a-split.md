# A client that crossed a split with a timestamp alone saw pictures again

Ids: leads-9 of f187c207

State: partly fixed

Found by: a model tester (leads)

**How it showed.** A stock viewer went back by 1.4 to 1.7 s, on the side of a standby that was 2.4 s later.

**Cause.** Without a name, the edge began at the first keyframe after the request, and skipped no trail.

**Fix.** It skips the trail while it suspects a split, and for 3 s after. A split takes time to notice, so it also does within 3 s of a takeover.

**Cost.** Such a client waits that much longer, also if the suspected split is only a dead machine.

**What is left.** Sides that have never met suspect no split, and a suspicion lapses after an hour. Such an edge sees what it would in a whole fleet, where the client has merely changed edges. To cover it, every nameless failover would have to skip the trail, which adds 2.5 s to each by default and breaks P4 in plain use. That was not built.

**Tests.** `TestAViewerWhoCrossesASplitWithATimestampAloneSeesNothingTwice`. `TestAViewerWithATimestampAloneSeesNothingTwiceBetweenSidesThatNeverMet` is expected to fail.
