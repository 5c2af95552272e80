# One origin's narrow uplink left both relays unfed

Ids: N76 of f187c207

State: fixed

Found by: a few more bytes in each offer, which gave `TestOneOriginsBadUplinkDisturbsNoOtherStream` other runs

**How it showed.** With one origin's uplink too narrow for its stream, edges were unfed for over 700 ms, and another origin's healthy stream stalled. That was 2 of 180 seeds before the offers grew, and 3 after.

**Cause.** An edge had all that its relay offered, so it told the other relay that it got the stream, although it was far behind the origin. Each relay then believed that viewers got more elsewhere, and called itself unfed.

**A first fix** had a node say that a stream is served only while it is within a second of the origin's position. 10 of the first 213 seeds still failed.
Their traces showed the same cause within that second: an edge that was 0.9 s behind said that it had had everything 0.2 s ago.

**Fix.** A node dates its word that a stream is served back by the time that it is behind the origin. That replaces the limit of a second.

**Cost.** None is known.

**Test.** `TestOneOriginsNarrowUplinkNeverLeavesBothRelaysUnfed` in `treesim` has 600 seeds. 1,800 of 1,800 passed.
