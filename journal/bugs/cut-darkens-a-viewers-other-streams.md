# One cut link darkened the stream that still arrived, for viewers of several

Ids: recheck-1, last-4, owed-2

State: fixed

Found by: a model tester (a second look at the fixes)

**How it showed.** Two edges of 8 seats had 14 viewers of two streams. One edge was cut from one stream's origin for 14 s. Four of its seven viewers found no seat elsewhere, and lost the other stream too, for 12.8 s.
With room at an edge that the viewers could not reach, all did. b88c99b had no gap in that stream.

**Cause.** The edge fell silent to a session if it lacked any one of its streams, whether or not there was anywhere to go, and refused every offer with that stream.

**Fix.** `edge/lack.go`. An edge is silent only to a viewer who gets nothing. Any other is handed over as in a drain, and no more at once than the other edges have seats for movers.
A door that finds no edge with all the streams, or only one that the viewer has just failed to reach, asks again at one that has some. So a hand-over that finds no seat ends where it began.
The longest gap in the stream that arrives was then 0.0 s with no room, with room, and with a keyframe every 8 s; 0.8 s with the other edge out of reach; and 1.3 s when that edge was killed during the cut.

**Tries that failed.** At first the door fell back only after a refusal. A single viewer who could not reach the better edge was sent there six times, and lost both streams for 10.4 s: one viewer's failures do not make an edge doubted.

**Dropped on paper.** A silence of limited length, to let the viewer look: those who find nothing would lose a group of every stream.

**Cost.** The lacked stream is back after 1.9 s where it took about 1.5 s. A client of several streams that does not offer `a=spillway-overlap` stays, without that stream, as in b88c99b.
A viewer seated with only some streams looks again after 30 s at the soonest, and is handed over every 30 s while the edges with room do not serve it. Calls carry two more flags.

**Tests.** `TestAViewerKeepsTheStreamsThatArriveUntilAnotherEdgeHasASeat`, `TestAnEdgeWithSomeOfTheStreamsSeatsAViewerOnlyAsALastResort`, and `TestAnEdgeThatGetsSomeOfAViewersStreamsIsBetterThanNone` in `node`.

At first a stream counted as arriving while only its sound came, so a viewer without sound stayed beside a still screen for 12 s (last-4). It now counts only if this viewer is sent some of it (`TestSoundThatAViewerDoesNotTakeKeepsItAtNoEdge`).

## A stream of sound alone still kept a mute viewer (owed-2)

A stream that had sent the viewer no picture yet counted as about to, for ever if it has none. The viewer was dark for 12 s, and now is for 1.8 s. `TestAStreamOfSoundAloneKeepsNoMuteViewerAtAnEdge` in `edge` shows it.
