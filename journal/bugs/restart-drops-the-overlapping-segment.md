# A quick restart of a packager loses frames that it has

Ids: roll-4 of 813800dd, tools-9 of f187c207
State: fixed
Found by: a model tester, on the operator's tools

## How it showed

A packager was away for under 0.5 s. Its recording lacked up to 2 s of audio and all video until the next keyframe, and the loss raised the alert.

## The cause

The first segment after the start overlapped the one that the stop had cut short. It was dropped whole, with all that depended on it.

## The fix

The recorder stores those frames of such a segment that it lacks, as a segment that begins where the playlist ends.

## The cost

The first frames after the restart may be moved by the length of a picture.

## The test

`TestAPackagerThatRestartsWithinAGroupLosesNoFrame` in `internal/packager/recording`.
