# A mover without names passed over keyframes

Ids: N26 of f187c207

State: partly fixed

Found by: the audit, whose clients move with `after=` alone

## A keyframe after the request: fixed

**How it showed.** A mover waited 3.6 s in `TestFaultsInPairs`. That run kept no record. In the next, the longest waits were 3.0 to 3.1 s, and 52 of 542 moved video lines passed over a keyframe that was sent after their offer was answered.
The longest were all of the sender without sender reports, whose layers have a skew.

**Cause.** The cursor was placed at the time of the request, as if the viewer had seen that frame. The skew between layers was then added to that. The keyframe that an earlier mover had asked for fell within it, and the next took 2 s.

**Fix.** The cursor stays at `after=`, so the skew counts from the viewer's last frame. Apart from that, the keyframe must have reached the origin after the request.
A client without names that crosses a split is therefore not protected from a late layer, just as it is not from a late sender.

**Test.** `TestAMoverWithoutNamesAsksForAKeyframeAndGetsTheFirstAfterItsRequest` in `edge/cache`. In the next audit, none of 553 lines passed over such a keyframe.

## A keyframe while the door looks for an edge: fixed

That audit found a mover whose offer took 1.05 s to be answered, with two edges dead. A keyframe came meanwhile, and the next took 8 s. The edge had dated the request by its own receipt.
The door now passes on how long it has been looking (`WatchRequest.Waited`). The schedule `move-without-names` in `sim` tests it. Time in a node's queue of joins is still not counted.

## A restart without sender reports: open

The longest waits after a move are now 2.8 to 2.9 s, and can exceed 3 s. The sender restarts while the mover waits for a keyframe. It sends no reports, so its origin holds the upper layers for 1.5 s.
The edge cannot tell which layer the mover watched, so it waits for the others to show that the lowest layer's first keyframe is new. Two viewers who joined had that keyframe after 0.27 s, and the movers after 1.5 s.
`TestAMoverBeginsWithinASecondOfARestartWithoutSenderReports` in `edge/cache` is expected to fail.

## A keyframe before the request: open

**How it shows.** In `TestClientsMisbehave` a sender that ignores requests, with groups of 8 s, restarts as an edge is killed. Its viewers on that edge freeze for 8.4 s.
The freeze lasts into the next fault, a storm of requests, so the audit reports it under P7.

| Time | Event |
|---|---|
| 0 s | The viewer's last frame |
| 0.39 s | The restarted sender's first keyframe |
| 0.60 s | The viewer asks another edge |
| 8.39 s | The next keyframe, at which it begins |

In `TestFaultsInPairs` a mover's first offer can go to a paused door, and time out after 1.5 s. The keyframe that other movers asked for comes meanwhile, and the next takes 2 s more.
Such movers waited 3.5 and 3.6 s, which breaks P4. This is the likeliest cause of the first 3.6 s. With groups of 8 s and a sender that ignores requests, one waited 9.7 s.

**Cause.** A timestamp alone does not say whose it is. A viewer from the other side of a split may have seen the cached keyframe.

**Options, not built.** The last release believed a timestamp that equalled the position of a frame that the edge had had. Another timeline matches that by chance, about once in 1,500 moves at 30 frames a second.
Believing only the final frame of an ended publication would cover the restart, and would match far more rarely. Neither is a proof, and a wrong match repeats pictures.
Neither helps a viewer who was still catching up, since its timestamps are not the positions of frames.

**Test.** `TestAMoverWithoutNamesGetsAKeyframeThatCameDuringItsMove` in `edge/cache` is expected to fail.

**With migration** most of the audit's clients never ask again. In two runs of two minutes, one of 356 moves still met this: both of its edges failed within a second, and its offer waited at a paused door while the keyframe came.
Later runs of `TestEdgesFail` and `TestFaultsInPairs` failed on 1 and 7 lines. Both viewers that we traced had had to ask again because their sessions had been [taken over three times](../returning-sessions.md).
With that limit lifted, one run of those two and of `TestClientsMisbehave` had no late move. `TestFaultsInPairs` still failed: three viewers left a healthy edge after the death of an edge and an origin. That was [another bug](late-recall-takes-the-path.md).
A lone sender without a priority would make "the first keyframe after `after=`" safe in any publication. But no edge can know that a second one has not started beyond a split, so that was not built.

## Whether any of this repeats a frame

None of it does. Each open case passes over a keyframe, which costs time. The one repeat that a mover without names can see is [across an unnoticed split](timestamp-alone-across-a-split.md).

The keyframe before the request has no fix. Take two runs that are the same at the edge: the same frames, and the same offer at the same time. In one, the viewer has lost its edge before that keyframe.
In the other it has gone on beyond a split that the edge has yet to notice, with another sender that was ahead, and its last timestamp is the same number. The keyframe is new to the first and a repeat to the second.
So whatever rule sends it to the first repeats a picture to the second. Only more bits from the client can part the two, and `seen=` is those.
