# A layer's short pause freezes its replay

Ids: feed-5 of 872eb005, near-5 of bcebadf8
State: fixed
Found by: a model tester, on clients and connectors

## How it showed

The top layer stopped for 1.8 s. Its replay froze, although the other layers and the export had the pictures.

## The cause

A segment's length includes its idle time, and only one of over 4 s got a stand-in.

## The fix

The packager marks a shorter one too, as it closes it. There it can see that another layer went on, and tell a pause from a low frame rate. The recorder could not, since the other layer's segment may not be stored yet.

## The cost

The replay shows the other layer for the whole group. A pause that ends before its segment does, or without a keyframe, is still a freeze.

## What is open

With keyframes 5 s apart, a pause of 2.5 s still froze the replay in both of two runs. The segment in which the layer stops then has no keyframe, nor has the other layer's, and a stand-in can begin only at one.
`export` goes back to the keyframe before. A replay cannot, since it may already have listed those segments. No fix was tried: a growing replay would have to hold every group back until the next has begun, and so stay further behind live.

## The test

`TestAnotherLayerStandsInForAShortPause` in `internal/packager/recording`. `TestAnotherLayerStandsInForAShortPauseInALongGroup` is expected to fail.

**Review.** A model reviewer who did not write the change read `TestAnotherLayerStandsInForAShortPause`. Its counting moved into a helper, with the same inputs and check.

## Fixed in 0.8.0

The above describes 0.7.1. Replays and exports choose layers by whole groups, in one function. A replay with several layers holds each group back until the next has begun. See [the decision](../recording-takes.md). It is shown by `TestAnotherLayerStandsInForAShortPauseInALongGroup`.
