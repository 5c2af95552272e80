# A change that was held up undoes a newer, confirmed one

Ids: tally-1, tally-2 and tally-3 of 813800dd
State: fixed
Found by: a model tester, on the core

**How it showed.** A door was cut from an edge for 2.5 s, or paused. A renewal, a mute or an ICE restart got 503 or no answer, and the client made a newer one elsewhere. Then the old one arrived and won. Revoking the confirmed token ended nothing, and viewers whose ICE restart had been undone went dark when their edge died. Over HTTP/2, an old timed message became the latest in the same way.

**Cause.** Only renewals had an order, and their date left out the call's time between the nodes. A door also measured a request's wait by its connection's last bytes, which in HTTP/2 can be another request's.

**Fix.** Every change to a session goes through `changeOrder` in `frontdoor/changes.go`. The door reads the holder's clock, and dates the call by that, so no clocks need agree. A request that an HTTPS door reads within 0.5 s of waking counts as having waited for the whole pause.

**Cost.** Each `PATCH` takes one more round trip between its door and its node. For 0.5 s after a long pause, an HTTPS door refuses changes and messages with 503.

**Limits.** Both nodes must have this release. The dates do not migrate, so two changes without numbers can still swap if the session moves between their arrivals, within 4 s of the first. No server can date a request that the network holds before it reaches a door; only the client's `serial` orders those.

**Tests.** `TestARenewalThatWasHeldUpBetweenNodesIsNotTakenLater` in `node`, and `TestARequestThatIsReadJustAfterAStandstillMayHaveWaitedThroughIt` in `control/intake`. Mutes and ICE restarts were checked only by the finds' scripts.
