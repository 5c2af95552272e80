# The right sender was thrown off for good

Ids: tree-3, clients-11, tree-12, clients-2
State: fixed
Found by: a model tester (tree, clients)

**How it showed.** A backup of priority -1 that went on air for a moment had its main sender told `replaced`. A new sender of one frame a second lost the stream to the one that it replaced.

**Cause.** `review` went by epochs alone, without priorities, and took the lapse of a 450 ms lease for the successor's end.

**Fix.** A superseded sender leaves the air and keeps its session. It is told `replaced` only once the frames of a higher priority, or of an equal one that began later, span a second. A silent holder counts for 2 s.
Under a lower priority it bids, as a standby does.

**Cost.** A main sender is back at its next keyframe, and not before it has sent for 6 s without a break. Viewers on the healthy side of a cut still change sender twice as it heals.

**Tests.** `TestAFaultDoesNotLoseAMainSenderToItsBackup` and `TestANewSenderOfOneFrameASecondKeepsTheStream` in `treesim`.
