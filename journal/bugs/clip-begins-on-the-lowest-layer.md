# A clip begins on the lowest layer

Ids: roll-3 of 813800dd
State: fixed
Found by: a model tester, on the operator's tools

## How it showed

With two layers whose keyframes were 1 s apart, 7 of 12 clips began on the small one. ffmpeg then made the whole clip that small.

## The cause

Each layer was trimmed at its own keyframes, and the trimmed ends passed for pauses. The file's header came from its first segment.

## The fix

The best layer sets the limits of a clip for all renditions. The header is that of the largest picture in the file.

## The cost

In a file that begins with a smaller picture, a program must read the parameter sets in the keyframes, as it must at any later change.

## The test

`TestAClipHasOnlyTheBestLayerThoughAnotherHasOtherKeyframes` in `internal/packager/recording`.
