# A truly stated path froze its viewers after a failover

State: partly fixed

Found by: 300 seeds of `stated-death`

**How it showed.** About one seed in 300 froze many of the surviving edge's viewers. In five, a door said `unavailable` of an edge that was only slow.

**Causes and fixes.** See [stated-seeds.md](../stated-seeds.md).

**Open.** In 2 seeds of 400, a few viewers heard `unavailable` or `queued` around the moment at which a paused edge woke, and the simulation's judge did not bear that out.
In a later search, 1 of about 295 seeds had such an `unavailable`. Its edge's path dropped 393 packets in the second in which it woke, and a door still took it for silent 1.4 s later.
The overflow probably lost the edge's replies to the doors, which TCP repeats only after a wait. We did not trace single packets.

`TestKnownIssues/a-waking-edge-overflows-its-path` shows that overflow. Three schedules with crowds of newcomers were tried for the false reason itself, and none of their 38 seeds showed it after a waking.

**Tests.** `TestHeartbeatsDoNotTakeThePathThatMediaWaitsFor`, `TestACappedMoverWaitsForItsOwnLayersKeyframe`, `TestAnUpgradeThatIsTakenBackJustBeforeItsKeyframeIsNotMade`,
`TestAnEdgeThatIsOnlySlowIsNotOutOfReach` and `TestTheTrafficOfMovesTakesNoRoomThatWasKeptForThem`.
