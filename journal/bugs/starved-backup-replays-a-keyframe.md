# A backup whose feed was far behind replayed an old keyframe

State: fixed

Found by: `scenarios/bench/origin.sh 128 4` on too few cores, in which edges starved and handed their sessions to each other

**How it showed.** Three viewers' decoders got a keyframe that was 5 to 8 s older than their last frame, which breaks P2.

**Cause.** A timestamp more than 5 s beyond an edge's newest frame counts as one from a lost timeline, and the viewer's timestamps are shifted past it.
That is sound only at an edge that has a fresh frame. A session that is handed over within one publication does not wait for one.

**Fix.** The limit grows by the age of the edge's newest frame.

**Test.** `TestABackupWhoseFeedIsFarBehindRepeatsNoFrame` in `internal/edge/cache`.
