# A fast link that falls to its lowest layer can stand for over 3 s

Ids: K30

State: fixed

Found by: poor-links.md, and the lab's `faults/thin-links`

**How it showed.** A viewer's link fell from no limit to 350 kbit/s, for a lowest layer of 300 and sound of 32. The sender answered requests, and the picture still stood for 4.7 s (P6).
That was one viewer in one of thirteen runs. In the edge's rig it is 5 of 2,400 such falls, and 7 at b88c99b.

In another run a keyframe came 1.04 s late on a thin link with bursts of loss, on cores that were lagging. In 3,200 runs of the rig no frame of that link was late but after a stall.

**Cause.** In three traces the edge took 1.3 to 3 s to learn the new capacity, and meanwhile paced at 1.9 Mbit/s, the least that a limit sets. The queue went on overflowing, and took the thin keyframes and their repairs.
In each the edge also went back to the thick layer for a moment, probably because the queue's sudden growth had passed for a stall, whose limit ends after a second.

| Try | Falls of 2,400 that stood for over 3 s |
|---|---|
| None | 5, the longest 3.6 s |
| Keeping a stall's limit while the link still loses 5% | 5, the longest 17 s |
| A pace of twice what was delivered, and 300 kbit/s at least | 59 |
| Three times, and 700 kbit/s at least | 9 |

Those tries all guessed a pace. Later traces showed why the capacity was not known: a busy spell counted as a measurement only while its queue grew, since a steady queue may be somebody else's.
A queue that fills within one keyframe never grows again. Its trains were also too short to lower the estimate, because most of their packets were dropped.

**Fix.** A spell also counts if its queue is over 80 ms, it lost packets, and a quarter of its time passed within trains. The last condition keeps out a bottleneck that many viewers share, where a train's packets arrive close together.

| 2,000 falls to 350 kbit/s each | Freezes over 3 s, before | After | Packets that overflowed in a fall, before | After |
|---|---|---|---|---|
| One stream with audio | 5 | 0 | 85 | 59 |
| Two streams, as in `faults/thin-links` | 19 | 0 | 23 | 17 |
| The same in a keyframe storm | 12 | 1 | 43 | 31 |

That one viewer lost a keyframe in the half second before the edge knew of the fall, and waited 2.3 s for the next. The promises excuse that wait. The populations `mobile` and `snug` did not change.

**Tests.** `TestALinkIsMeasuredBehindAQueueThatIsAlreadyFull` and `TestAFastLinkThatFallsToItsLowestLayerStandsForUnderThreeSeconds` in `internal/edge`.
