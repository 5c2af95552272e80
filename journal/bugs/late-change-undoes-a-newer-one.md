# A change that was held up undoes a newer, confirmed one

Ids: tally-1, tally-2 and tally-3 of 813800dd; true-1, true-2, true-3 and true-5 of 14e35432; last-5 of 7e40644e
State: fixed
Found by: model testers, on the core and on the doors' answers

**How it showed.** A door was cut from an edge for 2.5 s, or paused. A renewal, a mute or an ICE restart got 503 or no answer, and the client made a newer one elsewhere. Then the old one arrived and won. Revoking the confirmed token ended nothing, and viewers whose ICE restart had been undone went dark when their edge died. Over HTTP/2, an old timed message became the latest in the same way.

**Cause.** Only renewals had an order, and their date left out the call's time between the nodes. A door also measured a request's wait by its connection's last bytes, which in HTTP/2 can be another request's.

**Fix.** Every change to a session goes through `changeOrder` in `frontdoor/changes.go`. The door reads the holder's clock, and dates the call by that, so no clocks need agree. A change or a message that a door reads by HTTP/2 within 0.5 s of waking has no sure date, and is refused.

**Tries that failed.** Dating such requests at the pause's start lost their order (true-1). Numbered changes left no date, so an unnumbered one undid them (true-3). One reading of the clock refused 42 of 800 changes on a busy machine as overtaken (true-5), so the door now reads it again before it believes that.

**Cost.** A `PATCH` without a number takes one more round trip between its door and its node. For 0.5 s after a pause, a door refuses such changes and messages by HTTP/2 with 503.

**Across a migration** (true-2). The dates travel to the backups as ages, with the change itself, and so are late by that way there. Refusing all that is older than a migration would also have refused the ICE restart with which a client answers its edge's death.

**At a far door** (last-5). A date is early by the way from the node to the door, so a change straight after one at a near door was refused as overtaken. After two refusals, the door now adds the quickest round trip that it has measured. That costs such a change four more round trips.

**Limits.** Both nodes must have this release. No clock can order two overlapping changes that are less than a round trip apart. No server can date a request that the network holds before it reaches a door; only the client's `serial` orders those.

**Tests.** `TestARenewalThatWasHeldUpBetweenNodesIsNotTakenLater`, `TestARenewalThatWasHeldUpIsNotTakenAfterAMigration` and `TestAChangeAtAFarDoorFollowsOneAtANearDoor` in `node`, and `TestARequestThatIsReadJustAfterAStandstillHasNoDate` in `control/intake`. Mutes and ICE restarts were checked only by the finds' scripts.

**Review.** A model reviewer who did not write the change found that the tests of a standstill and of the order of renewals keep their cases. Both are newer than f187c207.
