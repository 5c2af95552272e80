# A message is owed until frames on air have carried it

**Problem.** An origin confirms a post before a frame has it, since a slow stream may have no frame for seconds. What a new sender had to repeat was judged by age, so [a takeover of over 5 s lost messages](bugs/long-takeover-loses-messages.md). A repeat could come twice, and a crash of all holders lost the latest.

## What is owed

None of the rejected options was built.

| Option | Verdict |
|---|---|
| A longer span | Any span loses to a longer trail or group |
| Confirm only once a frame has left | A post has 2.5 s, so a stream with a frame in 7 s could confirm few, and every takeover would refuse all |
| Owe what is above the last serial that left the origin | The first child to take a frame says nothing of the other edges, or of viewers who enter the next publication at its second keyframe |
| Every keyframe repeats all that is owed | The simplest. But each message is a packet, so at ten posts a second every keyframe would have 50 to 100 more, for every viewer, always |
| **Keyframes repeat what is owed only after a break** | Chosen. A steady stream sends what it did, plus one small packet for each key |

A break is a keyframe that may begin a publication, a frame that is 250 ms later than the last, or a pause of 1.5 s. After one, a layer's keyframes repeat all that is owed, up to and including the first that comes 5 s plus the sender's trail later.
The origin on air calls a message delivered once that long has passed after its frame, no layer's viewers can still be waiting for a keyframe, and the frames up to there have left. It tells the other holders in its comparisons. A stale mark only repeats more.
A log keeps all that is owed, up to 512. So an origin whose frames are held back for a long trail refuses posts at 384.

Origins compared only their latest message and their number of messages, so a gap in a full log stayed. They now also compare a digest.

| With ffmpeg, one run each | Gap | Had 204 | Lost or twice |
|---|---|---|---|
| A trail of 20 s, ten posts a second | 22.4 s | 299 | 0 |
| Groups of 10 s | 5.5 s | 107 | 0 |
| An only sender is stopped for 2 s; for 7 s | 2.0 s; 8.5 s | 74; 209 | 0 |
| The primary is stopped for 3 s or 12 s, and then takes the stream back | 4.5 s; 4.3 s | 160; 172 | 0 |

## Keys in frames

| Option | Verdict |
|---|---|
| Air a message only once the other origins have it | A cut between origins would stop all posts |
| The key in the message's own unit | The documented form has no room for it |
| A second unit with the same UUID and the serial number zero | Old clients of ours would skip it, but one written from the manual might show it |
| **A second unit with a UUID of its own** | Chosen. To a client that does not know it, it is an encoder's user data |

Clients remember a key for a minute, by serial numbers. Origins forget a stream a minute after its end, and a page that stays open must not drop the next match's message for a key that a back end has used again.

## The disk

Every holder appends its new messages to a file, and the origin on air waits for that before the 204. The wait is bounded, and is skipped behind a write that is overdue, so a disk that hangs stops no post. That was the reason against it in 0.7.1.
A line every 5 s says that streams still have senders, since a crash leaves no word of when the minute began.

## Why not `replica`

The messages use its file, `statefile.Log`, and not its Set. A stream's log as one record would be copied and written whole at each post, up to 512 kB. A record for each message would have to expire with its stream, which the record does not know.
And 0.7.1 speaks only `copy-messages`, so that call had to stay, and a second way of copying would have added code.

**Review.** A model reviewer who did not write the change read the changed tests. The doors of 1483a7da always send a copy, so the two deleted tests were of older ones only. The expected failures now pass with the same checks.
`TestEveryKeyframeAtWhichViewersMayEnterHasTheOwedMessages` asks for one more keyframe than it did, and has two more cases. In `timed` it no longer saw how the origin passes on the election's orders, so `TestTheElectionsOrdersDecideWhichKeyframesHaveTheOwedMessages` now does.
On real processes, viewers lost none of the confirmed messages through takeovers in a row with simulcast, pauses, cuts, emptied origins and `kill -9` of every node. One run lost 11 of 484, where an origin of 0.7.1 took over by its own rule; the same run without old nodes lost none.
The wait for the disk [was too short](bugs/post-confirmed-before-a-slow-disk.md).

Since 0.8.1 every keyframe repeats what is owed, with or without a break, because [an origin sees no failover](bugs/failover-loses-timed-messages.md).
