# A truly stated path froze its viewers after a failover

Ids: N30 of f187c207

State: fixed

Found by: 300 seeds of `stated-death`

**How it showed.** About one seed in 300 froze many of the surviving edge's viewers. In five, a door said `unavailable` of an edge that was only slow.

**Causes and fixes.** See [stated-seeds.md](../stated-seeds.md).

**A waking edge.** In 2 seeds of 400, a few viewers heard `unavailable` or `queued` around the moment at which a paused edge woke, and the simulation's judge did not bear that out.
In a later search, 1 of about 295 seeds had such an `unavailable`. Its edge's path dropped 393 packets in the second in which it woke, and a door still took it for silent 1.4 s later.
The overflow probably lost the edge's replies to the doors, which TCP repeats only after a wait. We did not trace single packets.

A count of the packets showed that the overflow was the answers to about 230 ICE checks, which had waited in the socket. A shard that has stood still for 0.5 s now answers none of that backlog on a limited path, except a session's first.
That costs a viewer the wait for its next check. The schedule `paused-edge-wakes` checks for the overflow. Three schedules with crowds of newcomers were tried for the false reason itself, and none of their 38 seeds showed it after a waking.

**Tests.** `TestHeartbeatsDoNotTakeThePathThatMediaWaitsFor`, `TestACappedMoverWaitsForItsOwnLayersKeyframe`, `TestAnUpgradeThatIsTakenBackJustBeforeItsKeyframeIsNotMade`,
`TestAnEdgeThatIsOnlySlowIsNotOutOfReach` and `TestTheTrafficOfMovesTakesNoRoomThatWasKeptForThem`.
