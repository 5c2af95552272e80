# A connected sender's long break takes its full time

Ids: packager-8 of f187c207
State: fixed
Found by: a model tester, on recordings and HLS

## How it showed

14 s of video around a break of 25 s replayed for 39 s, and one picture of the export lasted 25 s.

## The cause

A segment lasts until the next frame, so the recorder saw no hole.

## The fix

Takes go by where the frames end. Replays and exports end the held frame there.

## The cost

If the first segment after the break is video without a keyframe, the break stays in its take.

## The test

`TestAllRenditionsOfAReplayBeginTogetherAndPlayAsLong` in `internal/packager/recording`.
