# Replays go wrong where the video pauses and the sound goes on

Ids: shelf-10, shelf-15 and shelf-16, of 7c3d1276
State: fixed
Found by: a model tester of the operator's tools

**How it showed.** A growing replay whose `from=` lay in such a pause offered no video, and changed its audio entries when the video returned. After a pause of 25 s, hls.js stayed frozen for 6 to 22 s more. It could not start at all once retention had reached the pause.

**Cause.** The segment in which the video pauses is stored only when the video returns. Until then a clip goes by the audio, and afterwards that segment outlives the audio beside it. The rest of the pause is listed as gaps in the video alone, which probably causes the freeze. That was not traced in the player.

**What was tried.** No fix was built. Refusing such a clip would also refuse the audio of a stream whose video has gone for good. Still pictures in place of the gaps would need the last picture as a keyframe, which the recording does not have.

**Tests.** `TestAGrowingReplayThatBeginsInAStillPictureChangesNoEntry`, `TestAReplayListsNoGapForAStillPicture` and `TestRenditionsBeginTogetherOnceRetentionHasReachedAStillPicture` are expected to fail. They check the playlists, and run no player.

## Fixed in 0.8.0

The above describes 0.7.1. A pause is listed as stills of the last picture. Each holds that picture's whole group, squeezed into no time, so it needs no keyframe and a player can begin at it. See [the decision](../recording-takes.md). It is shown by `TestAGrowingReplayThatBeginsInAStillPictureChangesNoEntry`, `TestAReplayListsNoGapForAStillPicture` and `TestRenditionsBeginTogetherOnceRetentionHasReachedAStillPicture`.
