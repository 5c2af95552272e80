# A heal freezes the viewers who had the primary throughout

Ids: N39 of f187c207

State: open

Found by: a model tester (two encoders on real processes)

**How it showed.** Two encoders stated no trail, and the fleet was split between them for 6 to 8 s. At the heal the primary's own viewers lost video and audio for 5.0 s, where the last release took 1.0 s. The standby's viewers lost 2.9 s.

**Cause.** The standby went on air later, so its epoch wins at the heal. The primary's edges adopt it, and skip its trail. The primary then takes the stream back, and skips its own. Nothing could have repeated for those viewers.

**A try that was undone.** The primary began a new publication at its first keyframe after the heal, and left the skip to the other side's edges. These are the freezes in 20 seeds of `treesim`, none of which repeated a picture:

| | The primary's viewers | The standby's viewers |
|---|---|---|
| As it is | 3.0 to 4.9 s | 2.9 to 3.0 s |
| The try | 0.3 to 2.2 s | 2.8 to 4.8 s |

That only moves the long freeze. In the likeliest split the primary's machine is cut off alone, and nearly all viewers are the standby's.

**Not built.** The right fix is that an edge keeps a delivering publication of a higher priority, while its origin raises the epoch without beginning a new one.
That needs three more changes. `wire.Heard` must carry the priority, or both origins would raise their epochs in turn. Relays and edges must put off the standby's offer until the primary's origin has answered.
And the standby's edges would take up a publication whose name is already in their history, which `Cursor.playedUpTo` does not expect.

**Tests.** `TestAHealCostsNoMoreThanATakeover` in `treesim` holds it to 3 s and the trail. `TestAHealCostsThePrimarysOwnViewersNoTrail` is expected to fail.
