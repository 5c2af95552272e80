# An origin that wakes during a takeover makes it begin again

Ids: none

State: fixed

Found by: a model tester (a record of requests)

**How it shows.** The origin on air freezes, and the other sender makes keyframes only when asked. If the origin stays frozen, the picture is back after 3.2 s.
In the simulation, one that wakes after 2.4 s passes on a few frames, and the picture stands again until 5 s after the freeze. A viewer whose edge froze with it can miss those frames, and stand for all 5 s.

**Cause.** With those frames the stream is no longer vacant, so the other sender drops its bid shortly before it would have been asked (`reviseBid` in `tree/standby.go`).
The first sender, which had begun to publish again, then ends its old session. Some milliseconds later the bid is back, and waits a whole window anew.

**Not tried.** The bid could keep its place through so short a break, as it does [through a pause of its own picture](requests-in-a-split.md). But the woken origin may have asked meanwhile, so that needs care for P3.

## Seen once: no request for 8 s

That was the lead. On real programs, a primary reconnected, and 0.5 s later the origin of the standby on air froze for 2.4 s. A cut had just healed, a third node restarted, and another cut and a drain followed.
Neither sender was asked for 8 s, and three viewers' pictures stood for 8 to 10.9 s.

It did not repeat in ten runs of those faults or parts of them, with three streams each: the longest gap was 3.8 s. In `treesim` it was 3.2 s.
A bid that begins again can miss its span and get a wide turn, which would explain it. That is not shown, and those viewers got no frames as the origin woke.

**Test.** `TestKnownIssues/a-waking-origin-delays-a-takeover` in `sim` was expected to fail; 8 seeds of 10 show it. Its twin `origin-stays-frozen` passes.

## With permits

[Permits](../permits.md) took away a bid's wait of a window, so one that begins again loses nothing. The schedule `origin-wakes-in-a-takeover` passes.
