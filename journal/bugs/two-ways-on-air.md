# A sender without a priority showed pictures twice as it took over

Ids: record-8, tree-9, media-8
State: fixed
Found by: a model tester (record, tree, media)

**How it showed.** One encoder had a main connection without a priority and a backup at -1. Each time that the main one came back, viewers stepped back by as much as it trailed: 36 of 36 returns.

**Cause.** There were two ways on air. A standby compared its keyframe's capture with the last frame shown. Any other sender started at its first keyframe, placed 200 ms ahead, so no edge dropped it.

**Fix.** `takeOver` is the only way. A keyframe must have been captured 250 ms after the last frame on air, or its session offered after that frame; a sender that names its earlier
session follows that at once. All timelines now start 200 ms late, and the offer says how far that may lead the last one, so that an edge which had more can drop as much.

**Tries that failed.** None was built. Muting the old sender at the offer was rejected: an offer that never connects would darken the stream, and a trailing connection can bring a keyframe older than its offer.

**Cost.** Replacing a running sender takes until the new one's second keyframe. A restarted encoder that left its old session open is back about 0.6 s after it stopped. A sender is `starting` until a fed child has reported for 150 ms.

**Left.** A connection that is offered within its own lag of the last frame on air, and then brings a keyframe from before its offer, is trusted.

**Tests.** `TestASenderWithoutPriorityTakesOverFromItsOwnOtherConnection` and `TestRandomFaultsOfOneEncodersConnections` in `treesim`.
