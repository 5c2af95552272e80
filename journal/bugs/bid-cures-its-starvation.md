# A bid cured the starvation that it rested on

Ids: cascade-16 of f187c207

State: fixed

Found by: a model tester (cascade)

**How it showed.** The uplink of the primary's origin narrowed to half of what it needed. A standby with the default trail never took over, and viewers got 43% of the frames.

**Cause.** The bid held the primary's frames back by the trail. The link drained, so the starvation ended, the bid was withdrawn, and the held frames filled the link again.

**Fix.** A bid that holds frames back stands until the starvation has been over for that delay and 6 s more (`starvedLately`). The same rule starts the primary's hold-off.

**Cost.** A starvation of just over a second now leads to a takeover, even if the link recovers before the standby's keyframe.

**Tests.** `TestAStandbyWithATrailTakesOverFromAStarvedOrigin`. Without the fix, 2 of its 8 seeds fail.
