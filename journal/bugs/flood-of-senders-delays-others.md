# A flood of senders delays an origin's older streams

State: fixed
Found by: a test, seed 7 of the schedule `origin-overflows`

**How it shows.** Over twice the senders that an origin can carry come at once. In 3 of 200 seeds at f187c207, and 5 of 100 at 14e35432, an older stream's viewers stayed over 1 s behind live for 5 s, or froze for just over 1 s.

**Cause.** The first estimates of a flood's senders are low. The origin kept as many as filled 75% by those, which really took 82 to 95%, and so its backlog drained slowly.

**Fix.** For 2 s after a sample has shown a flood, a saturated origin goes on closing newcomers down to 60%. Then 3 of 150 seeds fail, which is too close to the earlier rates to prove much.

**A try that failed.** Doing so after any crowd left 1 of 300, but closed senders that fit (`TestOfACrowdOnlyTheSendersThatDoNotFitAreClosed`).

**What was left.** In two traced seeds the origin closed 11 of 17 senders about half a second after they came. Its backlog still grew for a second more, and a viewer froze until the next keyframe.

| Further try | Seeds that fail |
|---|---|
| None | 2 of 200 |
| New senders' handshakes begin at 16 a second, or faster while there is room | 3 of 300 |
| That, and none for up to 2 s while the origin is full | 5 of 300. Latecomers filled it to just under the load at which it closes any |
| Closing down to 30% after a flood | 1 of 1,530. But that closes senders which fit, and fails a test in `origin`, so it was not kept |

**Cost.** A few more of a flood's senders are closed, and must come again.

**The two causes of that.** A trace of every load sample in three seeds showed the first. The sample in which a flood begins is saturated too, so the next one met the rule for a lasting overload, which came first.
That rule goes by the lower of two estimates, and the lower was from the flood's first moments. It kept 12 of 17 senders where 4 fit, and the closing took three samples.

The second was at the edge, and explains why only one viewer of five froze. That viewer had lost a packet, and the edge gave the repair up because the frame was over 850 ms behind its sender.
But the lateness was the origin's, and the next keyframe was just as late. Frames already kept a share of time for that reason, and repairs now do (`Cursor.HeldAbove`).

| Change | The origin's longest backlog in 59 seeds: median, worst | Seeds that fail |
|---|---|---|
| None | 1.14 s, 1.73 s | 4 of 500, and 2 of 500 a few commits later |
| The flood's rule goes first | 0.92 s, 1.33 s | Not run alone |
| That, and a new sender's first frame is the base of its pace | 0.98 s, 1.33 s. Dropped | Not run |
| Repairs do not count the feed's lateness | | Alone, it mended both failing seeds |
| **The first and the last** | | None of 1,000 |

The backlog still reaches a second in the model, whose packets cost 0.5 ms each, so that one pass of a shard takes 290 ms. As many senders stay as before: 4.4 on average.

**Tests.** `TestAFloodIsCutDownAtOnceThoughItsFirstEstimatesWereLow` and `TestAFrameThatTheFeedHasHeldUpIsRepairedOnAGoodLink` each fail without their change. The expected failure is gone, and the schedule's seeds and limits are unchanged.

**Review.** A model reviewer who did not write the change confirmed that this is no new failure. Seeds 149, 179 and 197 of 200 fail in f187c207, and 3 of 130 do now. The schedule's own 8 seeds and its limits are unchanged.
