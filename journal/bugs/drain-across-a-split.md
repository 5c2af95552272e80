# A drain across a split showed pictures and sound twice

Ids: ledger-6, recheck-4, ticks-4, gates-1, mark-1, mark-4
State: fixed
Found by: a model tester (ledger, recheck, ticks)

**How it showed.** A fleet was split with a sender of the stream on each side, and an edge was drained. Every Go viewer stepped back by 0.2 s of pictures and of sound, under rising timestamps.

**Cause.** The far side's timeline is ahead by `startMargin` or more for the same picture. The client took it for a successor that had overtaken the old edge, held its first frames while the old edge played on,
and then showed them. The edge's guard (`placed`) assumes that a viewer shows nothing once it has asked, which is not so in a drain.

**Fix.** The sides keep to even and odd ticks (two-timelines.md), and the timestamps of sound now do too. If a new line's first frame is of the other kind than the last one shown, and that was shown after the offer left,
the client stops the old line. It starts the new one with what was live 500 ms (`sideLag`) after that last frame. A picture from the cache counts as no newer than the offer, plus what it has caught up since.
The Go client does so for each line (`mayRepeat`), and the player for pictures (`mayRepeatAcrossSplit`). The player never holds sound back or orders it by timestamps, so it was left as it is.

**Tries that failed.** A header in the answer was not built: an edge that is asked just after the cut is still on the old timeline, and changes later.
Counting every first keyframe as old as the join was long threw live ones away, and stopped the picture for 3.2 s (seed 29 of `split-drain`).

**Cost.** Across a split, 0.5 s of sound, and in the Go client up to a keyframe period and 0.5 s of pictures.
A timestamp of sound may move by one sample. With edges of the last release, whose ticks are of any kind, a drain may cost the same gap.

**Sides with the same kind of tick** (two-timelines.md) repeated as much as their clocks differ. They have been apart for a while, so here a header does serve, beside the ticks: `Spillway-Apart`. A door sends it
if the tree has no load of the ticket's edge, and gossip has lost that or the new edge takes the fleet for split. Gossip alone was too slow: it had the old edge alive 18 s into a cut.
The schedule `split-drain-same-ticks` failed at 2 seeds of 5 without it, and at none of 60 with it. A timeline that is behind costs a gap as long as the clocks differ: 1.02 s of sound for 1 s.

**A side that trails by over 500 ms** repeated the excess. The Go client now keeps checksums of the keyframes and the sound that it has shown in the last 10 s. One that comes again on the other timeline, and was shown only once,
gives that side's trail, up to 5 s, and the line starts that much and 250 ms after its last frame. The sound's trail counts for the picture too, which may come on another layer. This also holds for a move without a drain.
It costs a checksum of each such frame, about 10 kB for a line of sound, and a gap as long as the trail.
`TestADrainToASideThatTrailsByOverHalfASecondRepeatsNothing` in `client/viewer` failed without it, and so did all 10 seeds of the schedule `split-drain-trailing`.

**Left.** Two of three sides that have just parted on the same ticks, if the door is asked within 2 s of the cut. `TestKnownIssues/three-sides-repeat-pictures` in `sim` was expected to fail; its twin `three-sides-drain` waits 8 s, and passes.
A side that trails by over 500 ms still repeats the excess in the player, which sees no bytes; and in the Go client if no bytes come again, as with two encoders, or on another layer of a stream without sound.
`TestADrainToASideThatTrailsWithOtherBytesRepeatsNothing` was expected to fail. For two encoders no fix is possible (trailing-connection.md). A longer wait would cost every such drain as much.
Having the edge tell a trail that its origin measured before the cut was not built.

**Tests.** The schedule `split-drain` in `sim`, of which 13 seeds of 30 failed without the fix; `TestSoundIsSentOnItsTimelinesKindOfTick`; `web/test/cursor.test.js` for the player.
The player was not run in a real split. In Chromium, with the next session's timestamps moved by 18,001 ticks in the page, its picture stood for 0.8 s and went on.

## A takeover during a drain cost the Go client a whole group (ticks-4)

The fix above caused this. ledger-6 and recheck-4 stay fixed.

**How it showed.** A higher priority went on air between a drain's start and the next edge's first keyframe, with no split. With 4 s groups, 16 of 16 Go viewers waited 4.0 to 4.1 s, which breaks P6 (9424c1c: 0.2 to 1.9 s).
With a sender that makes keyframes when asked they waited 2.2 to 3.5 s.

**Cause.** Every change of sender changes the kind of tick, and the takeover's pause (0.3 s) is under `sideLag`. So `mayRepeat` takes the new sender's first keyframe for one across a split, and its group goes with it.

**Fix.** The draining edge names the new sender's keyframes, by their timestamps, in an RTCP APP packet. A frame with just that timestamp is the one that the old edge would have sent next, so the client shows it.
It holds a doubtful keyframe for 250 ms in case the word is late. The next edge does not stamp such a keyframe as live, or the two would not match.

**Tries that failed.** Naming the keyframe only once the old edge had stopped came too late. Without the true stamp the new sender's held frames, which come in a burst, changed it.
Naming only the kind of tick was not built: an edge also changes kind when a split heals, and then the far side may repeat.

**Cost.** A few small packets for each viewer that drains during a takeover. If all are lost, the group is. The player cannot read RTCP, and holds its picture as it does across a split.

**Tests.** The schedule `takeover-drain` in `sim`, of which 7 seeds of 30 failed without the fix, and none of 200 with it. `TestATakeoverDuringADrainCostsOnlyItsPause` and
`TestAKeyframeOnOtherTicksIsSkippedUnlessTheOldEdgeNamesThatOne` in `client/viewer`.

## A drain soon after an edge's death cost a group (gates-1)

`Spillway-Apart` caused this. The door asked about every edge that the ticket named, the dead one included, so the client threw the next keyframe away. It now asks only about the last.
The clients keep the word for as long as the old session plays, in case a first successor fails. The schedule `drain-after-a-death` shows the first part; `TestADrainAcrossASplitRepeatsNothingThoughTheFirstEdgeThereFails` in `client/viewer` and `the word that two sides are apart` in `e2e/browser/drain.test.js` show the second. Both were seen to fail without it.

## A slide was taken for a side that trails (mark-1)

Knowing a trail by the frames' bytes caused this. A slide's keyframes are all alike. If a viewer had been shown just one, and a standby took over as its edge died, each next keyframe passed for that one again, and the picture stood for 5.7 s in place of 1.8.

**Fix.** A frame that keeps coming adds nothing to the trail. A picture's bytes count only while the old edge still plays, or a door says that the sides are apart; the sound's always do.

**Cost.** Such a slide still loses one group in a drain during a takeover or across a split (mark-4: 4.0 s in place of 2.0). After an edge's death, a stream without sound can repeat what the other side of a split trails by, as it did before.

**Test.** `TestASlideThatLooksLikeASideThatTrailsLosesOneGroupAtMost` in `client/viewer`. Without the fix its slides stand for 5.4 and 5.8 s.

## The fix that ended it

All the mechanisms above are gone, with their tests. A client that meets another publication in a drain stops the old line and asks again ([named-cursors.md](../named-cursors.md)).
The tests are `TestADrainToALateSideOfASplitRepeatsNothing`, the schedules `split-drain*` and `three-sides-drain*`, and `a drain into another publication` in `e2e/browser/drain.test.js`.
