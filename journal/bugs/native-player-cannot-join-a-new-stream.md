# Chromium's own player cannot join a new stream

Ids: wire-4, spool-1, spool-2, spool-5, spool-6
State: partly fixed
Found by: a model tester, on clients and connectors, and one on recent fixes

## How it showed

All 12 joins in a stream's first 4 s failed with `DEMUXER_ERROR_COULD_NOT_PARSE`, and none of 84 later ones. The same happened after a change of sender or a pause.

## The cause

That player evidently gives up on a live playlist with fewer than three whole segments.

## The fix

Its index names playlists that wait until all renditions have three. The index itself comes as soon as before, and no other player waits.
At first gaps and segments that were cut short counted too. Only those after the latest break now do. The wait also ended as the video began a segment, before AAC had, which put the sound 2 s late. It now lasts until both have.
Taking every gap or last segment for a break made slides wait 8 s, and left no keyframe to choose between two senders. Only a new sender, or a pause of the sound too, is now one.

## What remains

A join during a sender's pause now [waits up to 8 s](native-player-fails-at-its-second-join.md) for a segment. It still fails in a longer pause or through a cache, and so does one just after a pause of the video alone. Waiting for those too is what held slides back.

`TestABrowsersOwnPlayerBeginsAfterAPauseOfTheVideoAlone` in `internal/packager/hls` is expected to fail. It shows a gap among the player's first three segments.

## The cost

That player begins about 6 s after the sender.

## The test

`TestChromiumsOwnPlayerGetsThreeWholeSegmentsOfANewStream` in `internal/packager`, and `TestABrowsersOwnPlayerBeginsAfterTheLatestBreak` and `TestABrowsersOwnPlayerBeginsInStepThoughTheSoundBeganFirst` in `internal/packager/hls`.

**Review.** A model reviewer who did not write the change read `TestABrowsersOwnPlayerBeginsAtAKeyframeBetweenTwoSenders`. It lost only its check of a function that was removed with [a try that was undone](native-player-cannot-join-long-groups.md).
