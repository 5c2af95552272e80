# A truly stated path froze its viewers after a failover

State: partly fixed

Found by: 300 seeds of `stated-death`

**How it showed.** About one seed in 300 froze many of the surviving edge's viewers. In five, a door said `unavailable` of an edge that was only slow.

**Causes and fixes.** See [stated-seeds.md](../stated-seeds.md).

**Open.** In 2 seeds of 400, a few viewers heard `unavailable` or `queued` around the moment at which a paused edge woke, and the simulation's judge did not bear that out. That has no expected failure, since the search would take minutes.

**Tests.** `TestHeartbeatsDoNotTakeThePathThatMediaWaitsFor`, `TestACappedMoverWaitsForItsOwnLayersKeyframe`, `TestAnUpgradeThatIsTakenBackJustBeforeItsKeyframeIsNotMade`,
`TestAnEdgeThatIsOnlySlowIsNotOutOfReach` and `TestTheTrafficOfMovesTakesNoRoomThatWasKeptForThem`.
