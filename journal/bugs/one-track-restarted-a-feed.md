# One track's timestamps, or one legal message, restarted or ended a feed

State: fixed

Found by: a model tester of encoders, and a comparison with the specifications

**How it showed.** A jump, a stray timestamp or a late track cost 3 to 4 s of video. Audio that paused without a gap in its timestamps ended the feed, with advice to lower the bitrate.
So did RTMP's aggregates and modifiers, and later chunks without their extended timestamp. A transport stream's duplicates and flagged discontinuities counted as losses. Losses that hit every keyframe were called `unsupported-codec`.

**Cause.** Sessions and converters ran on the encoder's own clock, so any break in it needed new ones. Those had a new `twins=` name, and skipped the default trail.

**Fix.** [One clock for the feed](../gateway-pictures-and-clock.md), routes that change one at a time, and one `twins=` name for a connection. Losses have the reason `packet-loss`.

**Cost.** A feed that stays up to 5 s late after a stall is passed on, and no longer ended.

**Tests.** Those of package `clock`, `TestATrackThatBeginsLateOrJumpsRestartsNoOther`, `TestOtherFormsOfTheSameMessagesGiveTheSamePackets`, `TestDuplicatesAndFlaggedDiscontinuitiesAreNoLosses` and `TestLossesThatHitEveryKeyframeAreNamed`.
