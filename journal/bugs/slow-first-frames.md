# A wait for the sender counted as a slow first frame

Ids: tools-6

State: fixed

Found by: a model tester (tools)

**How it showed.** Three viewers came 8 s before the game, and `SpillwaySlowFirstFrames` fired and stayed.

**Cause.** The time ran from the offer, and samples never aged.

**Fix.** It runs from when the main stream has a sender, and a sample counts for 5 minutes.

**Cost.** The figure is 0 on an edge that nobody has joined for that long.

**Test.** `TestTheWaitForASenderIsNoSlowFirstFrame` in `node`, `TestASlowFirstFrameIsForgotten` in `edge`.
