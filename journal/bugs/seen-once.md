# Failures that were seen once, and not traced

Ids: K33; N84, N86, N88, N89, N90, N91, N94 of f187c207

State: open

Found by: audit.md, headline-runs.md and whole-event.md

**How they showed.** P6 in `tidewater` at 5,000 viewers (225836645) and in `bench/join-storm` (606). P7 in `random` (471101), by 20 ms. A primary that came back late (audit 484861), and a needless move (audit 212021878).
576 waits over 5 s with only 7 excuses counted (`random-pairs` 529908). P6 and P7 in runs of 400,000, which were void.

**Cause.** Not known. All ran in real time, so a seed does not repeat them.

Nothing was tried, for lack of time and of a machine for the large runs.

**Test.** None: without a cause or a way to repeat them, no test can be made to fail for them.

An eighth: in one of three runs of `tidewater` with 3,750 viewers at 8231ff8, 15 of 12,683 starts broke P4, and the gap at the edge's death was 2.6 s (p99). Its record was not kept.

Four more came later:

- An edge [ended by itself](../sizing-the-event.md) on an overloaded machine.
- On an overloaded machine, our player froze for 13 s in the first test of `fallback.test.js`, when one packager was killed just after the other had woken. Of 78 further players, two froze for about 2 s and none for longer. In the one log that was read, hls.js stopped loading audio after it got the woken packager's shorter playlist, until our player skipped ahead.
- During several faults of origins, [neither of a stream's senders was asked](origin-wakes-in-a-takeover.md) for a keyframe for 8 s.
- On a busy machine, viewers who failed over to a stated edge heard `measuring`, and waited up to 7.9 s.
- `overload/processor-2x` had [one `full` that the judge found false](../third-sweep.md).
- Seed 304 of `scale/share` [broke P4 157 times](../four-hundred-thousand.md), and left a quarter of 2,020 viewers clean. Seeds 301, 302, 303 and 305 passed. Seed 202 failed on a starved machine.

A model tester restarted a gateway with `--ladder 180:300,90:100:av1,180:300:av1`, on three cores that several browsers were using. Both sessions opened within a second, and the stream went on air 23 s later. No log had an error. Six further starts, one of them beside eight busy loops, took under 2 s.

The death that left viewers without video for 23 s, the `measuring` in a failover and the `busy` at an edge with just enough seats were not repeated, for lack of time.
[A door's wrong `unavailable`](unavailable-for-full-after-a-death.md) and [two long waits in a failover](rush-during-a-fault.md#under-the-stricter-checks) have since been fixed. Whether they had a part in these is not known.

At 1% loss, GStreamer 1.22 once [passed on a frame without one of its slices](../disposable-frames.md), and showed ten wrong pictures. It is not known whether the edge or the client was at fault.
