# Both sides of a split fleet ask one encoder

Ids: K4, last-5, frames-10
State: fixed
Found by: standby-senders.md; a model tester (the last fixes; frames)

**How it showed.** No node heard both origins of one encoder. Each side put its own connection on air, and their requests came 0 to 1.6 s apart.

**Cause.** The children arbitrate, and there were none in common.

**Fix.** The two sides still share the encoder's keyframes. An origin that has lost sight of another sender with a priority counts every keyframe as a possible answer to the other, and waits a window after it.
It then asks only in a turn of 100 ms each second. A sender that takes over gets the turn between its predecessor's, so one side's request brings its keyframe before the other's turn.

That holds only for an encoder that answers within 0.4 s. Unless a side's last request was answered that soon, it uses only every fifth turn. The sides' turns are then 2.5 s apart, whatever the encoder does.
A standby's first request waits for no turn, since its viewers have no picture; the primary knows when that will come, and keeps clear of it. A split in the middle of a takeover left one side unaware of the other, so a rival's bid now counts as having seen it.

An encoder's pause still brought a close pair in about one split of 12 (last-5). Pauses at random moments in `treesim` showed three causes:

| Cause | Rule |
|---|---|
| The pause put the standby's first request off until its primary no longer kept clear | That request needs no turn only within the span that is kept clear. The span now goes by the primary's lease, which is longer if its frames are rare |
| No keyframe came to tell the other side of a request, since the picture was still or its frames rare | The close turns need a picture within 150 ms, and no gap over 250 ms before it |
| The picture stopped just after one side's close turn, and the other took its wide one | Nobody asks for 2.75 s after a flowing picture has stopped |

Half of that test's seeds cut only the links, so that each origin tells the other of a mute sender. None of 1,800 seeds has a close pair; before, 10 of the first 88 had.
In three runs of the script, 12 pauses, the closest two of 64 requests were 2.27 s apart. Three runs before the fix had no pair either, so the script alone proves little.

**Cost.** From the loss of a standby or a primary until one is back or the other origins have answered (turns-without-a-split.md), a requested keyframe can come up to a second later, and 2.75 s after the last keyframe at the soonest for the second turn.
If the encoder is slow, has not been asked yet, or has lost a request, it can come 5 s later. A sender of under 4 frames a second always gets the wide turns. A primary asks nothing for 1.7 s, from 2.2 s after losing its standby; or for 5.4 s, if it is not known to be quick.

## A standby that misses its span

The first rule of that table made takeovers late (frames-10). A break of 450 ms in the standby's picture dropped its bid. The new bid waited a window anew, missed the span, and got a wide turn: every viewer was dark for up to 9 to 11 s.

The standby now keeps its bid, at the lowest priority, through a pause of up to 1.5 s. The children still name only one, so nothing changes in who may ask. The script's streams were dark for 3.2 s with the stall, whose packets are repaired, and 3.5 s with the still screen.
The cost is that a sender which dies while it bids keeps its bid a second longer. Any sender that is sending beats that bid.

Keeping the bid and nothing else broke P3 in a split: the primary asked, the keyframe was lost in the standby's stall, and the standby asked 1.1 to 2 s later. So a standby whose chain is broken after a pause still waits a window from that pause.

Still open, while the primary's origin does not answer: the takeover is up to 5 s later if the standby's pause lost frames, lasts over 1.5 s, begins before its bid, or covers the span.
A standby that has lost frames cannot tell a dead primary from one that has just asked. A longer span would serve the other cases, but a primary whose standby's machine has died would leave its own movers without a keyframe for that much longer.

`TestAStandbyWhosePicturePausesWhileItWaitsToBeAskedKeepsItsTurn` and `TestAStandbyThatLosesAKeyframeInASplitKeepsClearOfTheRequestForIt` in `treesim` show the two rules.
`TestAStandbyThatLosesPicturesWhileItWaitsToBeAskedTakesOverInTime` and `TestAStandbyWhosePictureIsPausedWhenItIsToBeAskedTakesOverInTime` were expected to fail.
With a stall of 0.6 s that begins 2.8 s after the failure, the script's streams were dark for 3.7 to 7.8 s.

Also open, before and after this change: a standby that loses the other side's keyframe for good may ask too soon after it. With one random loss in the first 3 s of a split, 17 of 600 seeds had a close pair
when the loss was under 0.4 s, which is no pause; and 28 of 600 when it was 0.45 to 2 s, probably because the sides then count their turns from different keyframes.
`TestAStandbyThatLosesLittleButAKeyframeInASplitKeepsClearOfTheRequestForIt` was expected to fail.

## Why no fix seemed possible

"The other origin is dead" and "it is asking" look alike, and never asking would leave a browser dark after every origin's death. Turns serve both, but need sides that have agreed on them.

- Sides that have never seen each other see just what a lone sender's origin sees. They have no way to pick different turns, and nor has a third side. Only never asking a lone sender would be safe.
- An encoder that answered its last request at once, or seemed to by a keyframe of its own, may be slow with the next though its pictures flow. The wide turns would cover that, but every fleet that has lost a standby would then make movers wait up to 5 s.
  With a deaf encoder whose keyframe fell on the cut, 2 of 160 seeds showed it.

**Tests.** `TestASplitFleetAsksOneEncoderInTurn`, `TestASplitFleetAsksAnEncoderThatDoesNotAnswerInTurn`, `TestASplitFleetAsksASlowEncoderInTurn`, `TestAnEncoderThatPausesAtAnyMomentOfASplitIsAskedInTurn` and `TestASplitFleetKeepsClearOfTheRequestThatPutsAStandbyOnAir` in `treesim`.
`TestSidesThatHaveNeverMetAskOneEncoderInTurn` was expected to fail.

## With permits

[Permits](../permits.md) replace the turns and all the rules above. Only the side with a majority of the voters asks. The tests above all pass, and `TestTheMajoritysSideOfASplitGetsItsKeyframesInTime` shows that it asks in time.
