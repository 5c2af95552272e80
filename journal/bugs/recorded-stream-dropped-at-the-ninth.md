# A recorder drops a new stream as the fleet passes 8 streams

Ids: desk-9
State: fixed
Found by: a model tester, on the operator's tools

## How it showed

A packager with `--record-only` counted lost frames in 4 of 9 such starts, although those recordings were whole.

## The cause

It subscribed up to a second after a stream's first frame, so the tree dropped the stream and fetched it again. Any second run of one publication counted as a loss.

## The fix

It subscribes at the first frame, which left 2 of 17 starts with a count. A run that overlaps the one before no longer counts. None of 27 starts then had one.

## The cost

The tree can still drop a stream before the subscription has reached the parents. Frames are lost, and counted, if a keyframe comes just then.

## What remains

A model tester of the fix still had a count in 12 of 39 starts. The six recordings that it inspected lacked no picture, and at most their first 40 ms of sound. That was not traced.

`TestARecorderLosesNothingOfAStreamThatStartsJustBeforeTheNinth` in `internal/node` is expected to fail. Its sender makes only keyframes, and its relay is 20 ms away. Of its 100 starts, 44 have a count, and none does without the ninth stream.
That is the cost above. With a keyframe every 2 s, no start in virtual time had a count, so the tester's may have another cause.

## The test

`TestAPackagerSubscribesToAStreamThatItRecordsAtTheFirstFrame` in `internal/packager`, and `TestAStreamThatIsFetchedAgainHasLostFramesOnlyIfItSkipsSome` in `internal/packager/hls`.

## Fixed in 0.8.0

The above describes 0.7.1. The packager's patterns go to its parents as a standing subscription, so each node wants a matching stream from its first offer. `TestAPackagerSubscribesToAStreamThatItRecordsAtTheFirstFrame` went with the mechanism that it tested. See [the decision](../recording-takes.md). It is shown by `TestARecorderLosesNothingOfAStreamThatStartsJustBeforeTheNinth`.
