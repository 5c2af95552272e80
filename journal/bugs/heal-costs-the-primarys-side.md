# A heal freezes the viewers who had the primary throughout

State: open

Found by: a model tester (two encoders on real processes)

**How it showed.** Two encoders stated no trail, and the fleet was split between them for 6 to 8 s. At the heal the primary's own viewers lost video and audio for 5.0 s, where the last release took 1.0 s. The standby's viewers lost 2.9 s.

**Cause.** The standby went on air later, so its epoch wins at the heal. The primary's edges adopt it, and skip its trail. The primary then takes the stream back, and skips its own. Nothing could have repeated for those viewers.

**Options, not built.** The primary could begin a new publication at once, and leave the skip to the other side's edges. That needs a keyframe, so its viewers would still wait up to 2 s, and the others up to 4.8 s in place of 2.9.
The right fix is that an edge keeps a delivering publication of a higher priority, while its origin raises the epoch without beginning a new one.
That needs three more changes. `wire.Heard` must carry the priority, or both origins would raise their epochs in turn. Relays and edges must put off the standby's offer until the primary's origin has answered.
And the standby's edges would take up a publication whose name is already in their history, which `Cursor.playedUpTo` does not expect.

**Tests.** `TestAHealCostsNoMoreThanATakeover` in `treesim` holds it to 3 s and the trail. `TestAHealCostsThePrimarysOwnViewersNoTrail` is expected to fail.
