# Positions were trusted across timelines

Ids: tree-2, tree-13, tree-14
State: fixed
Found by: a model tester (tree)

**How it showed.** One encoder had connections on both sides of a cut, or its primary's node restarted. Viewers that moved, or whose edge changed sender as the cut healed, saw up to 31 pictures again.

**Cause.** Each publication places the same pictures anew, and a cold origin places them by its clock. Edges guarded by a fixed 250 ms of positions, and took a mover's `after=` as it was.

**Fix.** An edge that adopts a publication which was not fitted to its last one sets its floor by time: from the offer's age, the sender's lag, and half of each round trip for doubt.
A mover's cursor counts only if it is the position of a frame that this edge has had, a drain's lead past one, or a mark between two (move-while-catching-up.md). Any other mover gets only what the origin had after it came.

A cursor could still fall on a known tick by chance. So the two sides keep to even and to odd ticks: a sender that takes over has the other kind than its predecessor, and a first one goes by whether its priority is odd.
Both leads are even, and the stamps of a viewer that catches up keep their frames' kind. No client had to change.

That left sides with the same ticks: three of them, two whose senders connected during the split with priorities both even or both odd, and one whose sender was restarted and so took the other kind.
A sender that replaces another at the same origin now keeps its ticks. And while an edge takes two origins to be behind a cut, or one since before the stream began, it leaves frames out of its history, so no cursor matches them (`tree/ticks.go`).

**Tries that failed.** Adding 500 ms to every cursor was not built: it covers fitted timelines and not wrong clocks. The first history was dropped with the stream's end, which cost a mover the opening keyframe of a sender that was back at once.

**Cost.** A mover whose cursor the edge does not know waits for the next keyframe, where one that came during its move would have done. That is any mover at an edge that has just started; and while a machine with an origin and an edge is down, any of a stream that has begun since. A timestamp may move by one tick, 11 µs. An edge keeps 32 kB of positions for each stream.

## Why no fix seemed possible

Left are sides with the same ticks and no sign of each other, as when both start behind the cut. By estimate one mover in 100 to 500 of those who cross then matches.

| History | What the edge gets | Right answer |
|---|---|---|
| The fleet is whole, and the mover's edge has died | A cursor that is one of its own positions | The first keyframe after it |
| The mover comes from a side that the edge has never heard of | The same 32 bits | Nothing from before it came |

A stock cursor has no room for a name. The second answer is safe in both, but every mover of every whole fleet would then pass over a keyframe that came during its move, and wait up to a group more. That breaks P4 at each edge's death.
A drain between two sides also repeats as much as their clocks differ, since the old edge sends until its own cursor.

**Tests.** `TestTwoTimelinesOfOneEncoderShowNoPictureTwice`, `TestRandomFaultsOfOneEncodersConnections` and `sides_test.go` in `treesim`.
There `TestAMoverBetweenSidesWithTheSameTicksAndNoSignOfASplitSeesNoPictureTwice` was expected to fail.

## The fix that ended it

Cursors now name their publication ([named-cursors.md](../named-cursors.md)), and the ticks and rings above are gone. The argument above was wrong about P4: a keyframe that is passed over precedes the request, so the next is within one group. That test passes.
