# A viewer that moved while it caught up lost a whole group

Ids: none

State: fixed

Found by: the lab's `faults/sender-habits`

**How it showed.** A sender ignored requests and had 8 s between keyframes. An edge died just before one. Those of its viewers who had just joined were admitted elsewhere within a second,
and had no picture until the keyframe after that (P4, P5). b88c99b passes the scenario.

**Cause.** Since two-timelines.md an edge believes a mover's cursor only if it is a position that the edge has had. A viewer that catches up is stamped with times between the live frames' positions.
So it passed for one from another timeline, and was not given the keyframe that had come during its move.

**Fix.** If the sender ignores requests, those stamps keep to *marks*: the live frames' positions, and the thirds between them, which is the pace at which they rose anyway. Every edge keeps the marks in its history (`cache/marks.go`).
A stamp is only ever put back to a mark, never below its frame's position, so the cursor still lies past all that was shown. Other senders' stamps are as before: they answer the mover's request in time.

**Options that lost.** Believing any cursor with the timeline's kind of ticks would repeat pictures at every move between sides with the same ticks. A signature in a stamp's low bits would be matched by chance several times as often as the marks.

**Cost.** The chance match that two-timelines.md leaves open is more likely for such a sender: by count, a quarter more with sound at 30 frames a second, and two thirds more without sound. An edge keeps 32 kB more for each stream.
A joiner's first stamp is one to one and a third frame times earlier, which is about where the stamps settled before.

Where no mark is free, a stamp is still unknown to the next edge: under about three frames a second, or while the live frames are held up. The same holds until the origin has found that the sender ignores requests.
Such a mover waits for the first keyframe after its request, as the known issue of these senders says.

**Tests.** `TestAMoverThatWasCatchingUpOnADeafSenderGetsTheKeyframeThatCameMeanwhile` in `edge/cache`, and the schedule `move-while-catching-up`. Every seed of both fails without the fix.
`TestAStampThatIsNoMarkIsStillTakenForAnotherTimelines` holds the other side.

**Since then.** The marks are gone. Any stamp is believed if its publication is named ([named-cursors.md](../named-cursors.md)), and `TestAStampWithoutAKnownNameIsNotBelieved` holds the other side.
