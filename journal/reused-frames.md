# An edge uses its frames' memory again

Code: `edge/cache/lender.go`, `media/loan.go`, `cascade/feed/frames.go`.

**Problem.** A collection makes a busy edge's frames late, and an edge of one core [collected three times](rare-collections.md) from the surge on.
It made 7 to 10 MB of garbage a second. The feed's copy of each chunk was 59% of that, and the chunks' structs and the lists of payloads 5% more.

Reuse had twice been rejected, because a mistake in a frame's lifetime would be a wrong picture.

## Options

| Option | Verdict |
|---|---|
| A heap of 450 MB | The same number of collections, for twice the memory. Not tried |
| Payloads outside Go's heap, freed by a cleanup | Cleanups run only after a collection, so the memory grows just as far |
| A ring that is long enough | No length is enough for a shard that stalls, or a link that takes seconds for a keyframe |
| A count of references in each frame | An atomic write to a shared line for each frame and viewer, and every history would hold four seconds |
| Never reuse a frame that outlasts a tick | That is every keyframe, and all that a thin link is sent |
| **Recall a frame, and reuse it once every shard has ended the pass that it was in** | Chosen. A shard publishes the start of its pass anyway, so most ticks pay nothing |

A frame that outlasts a batch is held by a count, and one that is held at or after its recall is left to the collector. So a missing release loses only the saving.
A recalled frame is no longer repaired. It is then over 4 s old and has a later keyframe. Audio, frames of under 1 kB, and the frames of an edge that is also a packager are not lent.

The feed now reads a chunk in place, and copies it only if it must wait behind a hole. A frame's payloads lie in one piece.

## Result

Three schedules gave the same log as before, byte for byte.

| | Before | After |
|---|---|---|
| Garbage of a steady edge, MB a second: in all; by the feed | 10; 6.7, just after a surge | 3.2; 1.0, with two forced collections that emptied the pools |
| Collections on a survivor from 28 s on, with 800 viewers a core | 2 or 3, in 12 edges | 1 or 2, in 8 edges |

The first row's edges had 1,000 and 375 viewers. What is left is the controller's feedback, gossip, backups' snapshots and joins.

**Wrong guess.** We took collections for most of the late frames. Edges that never collected ran beside the others in the same runs, and we summed the time by which ticks came over 95 ms apart.
From 50 s on that was 763, 206, 86 and 120 ms without collections, and 980, 365 and 123 ms with the old garbage. Nearly all the rest lay in the round of the game's keyframe, in which the shard had 85 to 94% of its core.
One collection adds 20 to 100 ms, and up to 300 if it meets that round. It costs a third of that in between, so we did not build a choice of its moment.
