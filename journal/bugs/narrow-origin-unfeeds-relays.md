# One origin's narrow uplink left both relays unfed

State: partly fixed

Found by: a few more bytes in each offer, which gave `TestOneOriginsBadUplinkDisturbsNoOtherStream` other runs

**How it showed.** With one origin's uplink too narrow for its stream, edges were unfed for over 700 ms, and another origin's healthy stream stalled. That was 2 of 180 seeds before the offers grew, and 3 after.

**Cause, in one seed.** An edge had all that its relay offered, so it told the other relay that it got the stream, although it was over a second behind the origin. Each relay then believed that viewers got more elsewhere, and called itself unfed.

**Fix.** A node says that a stream is served only while it is within a second of the origin's position.

**What remains.** 2 of 240 seeds still fail, both with two relays. They were not traced. `TestOneOriginsNarrowUplinkNeverLeavesBothRelaysUnfed` in `treesim` is expected to fail.
