# A far zone slowed every takeover

Ids: cascade-9 of f187c207, trace-3

State: fixed

Found by: a model tester (cascade, and untraced faults)

**How it showed.** With an idle zone a round trip of 560 ms away, viewers beside the origins froze for 2.4 s and 1.5 s, where it was 0.8 s and 0.3 s.

**Cause.** An election waited for round trips to the farthest child, although no origin lay beyond it.

**Fix.** A bidder counts only the children in its own zone and in that of the origin on air, if each has one in touch. The origin on air counts only those in its own.

**A try that fell short.** At first every zone with an origin counted. So an idle origin 600 ms away, as one runs for a third voter, still put viewers 1.8 s behind (trace-3). That is now 0.34 s.

**Cost.** A standby does not wait for the bid of a better one in a third, far zone, which then takes the stream from it. A fleet whose nodes have no `--zone` gains nothing.

**Tests.** `TestAFarZoneWithoutAnOriginSlowsNoTakeover` and `TestAFarOriginWithoutASenderSlowsNoTakeover`. `TestAPrimaryTakesItsStreamBackFromAStandbyInAFarZone` holds the case in which distance does count.
