# Positions were trusted across timelines

Ids: tree-2, tree-13, tree-14
State: partly fixed
Found by: a model tester (tree)

**How it showed.** One encoder had connections on both sides of a cut, or its primary's node restarted. Viewers that moved, or whose edge changed sender as the cut healed, saw up to 31 pictures again.

**Cause.** Each publication places the same pictures anew, and a cold origin places them by its clock. Edges guarded by a fixed 250 ms of positions, and took a mover's `after=` as it was.

**Fix.** An edge that adopts a publication which was not fitted to its last one sets its floor by time: from the offer's age, the sender's lag, and half of each round trip for doubt.
A mover's cursor counts only if it is the position of a frame that this edge has had, or a drain's lead past one. Any other mover gets only what the origin had after it came.

A cursor could still fall on a known tick by chance. So the two sides keep to even and to odd ticks: a sender that takes over has the other kind than its predecessor, and a first one goes by whether its priority is odd.
Both leads are even, and the stamps of a viewer that catches up keep their frames' kind. No client had to change.

**Tries that failed.** Adding 500 ms to every cursor was not built: it covers fitted timelines and not wrong clocks. The first history was dropped with the stream's end, which cost a mover the opening keyframe of a sender that was back at once.

**Cost.** A mover whose cursor the edge does not know waits for the next keyframe, where one that came during its move would have done. That is any mover at an edge that has just started. A timestamp may move by one tick, 11 µs. An edge keeps 32 kB of positions for each stream.

**Left.** Two sides can have the same kind of tick: if they have never heard of each other and both priorities are even or both odd, or if there are three. By estimate one mover in 100 to 500 of those who cross between them then matches.
A stock cursor is 32 bits of timestamp with no room for a name. Distrusting every cursor would close it, and make each mover of a whole fleet wait for the next keyframe.

**Tests.** `TestTwoTimelinesOfOneEncoderShowNoPictureTwice`, `TestRandomFaultsOfOneEncodersConnections` and `TestAMoverWhoseCursorFromAnotherTimelineFallsOnAFrameSeesNoPictureTwice` in `treesim`.
There `TestAMoverBetweenSidesThatKeepToTheSameTicksSeesNoPictureTwice` is expected to fail.
