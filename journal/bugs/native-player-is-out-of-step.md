# Chromium's own player has sound and picture apart

Ids: packager-16 of f187c207
State: fixed
Found by: a model tester, on recordings and HLS

## How it showed

They were 1 s apart on a healthy stream whose keyframes came 1 s into each slot.

## The cause

That player starts both renditions' first segments together. Audio was cut at the slot's start, and video at its keyframe.

## The fix

AAC, which that player gets, is cut where the video is, and begins with silence from a sender's first picture. With that alone, 4 of 27 joins were a whole segment apart, since a segment had ended between the player's two requests. So an index with only AAC waits until both have just begun a segment. None of 24 joins was then apart.
Opus is cut as before, since all packagers must cut it alike.

Chromium's own player now gets [one muxed playlist](../chromiums-own-player.md), which also holds for Opus and through a cache. With Opus, the audio went from 1.10 s behind the video to 0.08 s.
Behind some caches without HTTPS, the packager [does not know that player](native-player-goes-back-after-a-pause.md).

## The cost

Other browsers' index with only AAC takes up to 2 s longer. Without ffmpeg, Chromium's own player is up to 2 s further behind.

## The test

`TestMuxedSegmentsHaveAllTheAudioInStepAndUnbroken` and `TestAACBeginsAndIsCutWhereTheVideoIs` in `internal/packager/hls`.
