# A hand-over goes on with the next frame

**Problem.** A drain migrated a session at its main picture's next keyframe, with the same jump of indexes as after a failure. The other pictures froze until their own keyframes, and the audio stopped for a round trip (213 and 275 ms on long paths).
So only stock clients migrated in a drain, and ours overlapped two sessions.

**The idea.** The viewer's decoder stays the same, and every edge has the same frames. An edge that stops of its own accord can say exactly where.

| Change | What it gains |
|---|---|
| No jump, and the backup goes on behind the last frame | No keyframe is needed. GStreamer's gap fell from 289-419 ms to 48-58 ms, since its jitter buffer waits at a jump |
| Media goes right behind the nomination, to the host at which the last edge reached the viewer | Chromium's longest silence at a 200 ms round trip fell from 200 to 12 ms (one run each) |
| The backup rebuilds the history of the last 50 frames from their timestamps | It can repair the last edge's packets. Without that, four seeds of four of `hand-over-with-loss` froze until the run ended |
| The edge lowers a viewer first if the backup has no room for its layers | Reasoned only: the backup could not lower it before a keyframe. `hand-over-to-a-full-edge` passes four seeds without it |

`faults/drain` with 600 viewers of up to four streams: video gap p99 192 ms, no frame missed by a witness, and no keyframe request.

## Options not built

| Option | Why not |
|---|---|
| Nominate first, and hand over once the viewer has answered | The viewer's feedback would go to an edge that does not yet own the session, and it takes two more messages |
| Let the last edge go on repairing | Both edges would use the RTX stream's indexes |
| Repair a track without RTX at the backup | Such a repair reuses its index, so one differing byte would reuse a nonce |

## Wrong guesses

At first the backup sent at once only if exactly one checked path led to the viewer's host. Chromium checks from each interface, and behind one NAT all those are one host, so it still waited a round trip.

No jump seemed best for every hand-over. But a viewer whom its edge no longer reached then had a small hole that nobody could repair, and the Go client held the next keyframe for 700 ms behind it (`medley`). Such a viewer's video numbers now skip 4,200.

## Overlapping sessions stay

With the drain's marks taken out, so that a client moves only when its session ends, the audio broke in four seeds of four of `fallback-drain-with-sound`.
Sessions on TCP, those without a backup and the clients of 0.6.0 would all get that. Evening out to a new edge needs the overlap too. [drain-hand-over.md](drain-hand-over.md) describes it.
