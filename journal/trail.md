# A sender's lateness is measured or stated

## The problem

Two encoders of one source repeated pictures at a takeover, by as much as the new one was later: up to 1.7 s with a lag of 2 s. Either could be the later one.
An origin can time its sender's path, but not a delay in front of the encoder. It took that delay for zero, unless equal keyframes showed one of up to 5 s.

## The rule

Every change of sender skips the new sender's *trail*.

| What is known | The trail |
|---|---|
| The sender gives `trail=` | That, or the measured one if that is more |
| Both senders bring the same bytes | The measured one |
| It is an earlier session of the same sender, or a restart | Zero |
| Nothing | 2.5 s. [A standby no longer gets that](standbys-without-a-trail.md) |

`source.trailBehind` has the rule. The origin applies it before it goes on air. An edge applies it when it adopts a publication that was not fitted to its last one, as at a heal.
A viewer that names an unknown publication skips it too (named-cursors.md).

## Results

Real processes, with a keyframe every 2 s. Each of the first two rows has 12 takeovers, half of them the primary's return.

| Senders | Repeats | Freeze when the primary dies |
|---|---|---|
| Standby 1.5 s late, nothing stated | 0 | 3.2 to 4.8 s |
| Primary 2.4 s late, nothing stated | 0 | 3.1 to 4.8 s |
| Standby 0.5 s late, `trail=500ms` | 0 | 2.2 s (one run) |
| Standby 6 s late, `trail=6s` | 0 | 8.2 s (one run) |
| One encoder, its second connection 9 s behind, nothing stated | 0 | 10.1 s (one run) |

The primary's return froze Chromium for 2.8 s in the runbook's test, where it took about 0.4 s. The standby's frames must be held back by the trail, since the primary may be the later one.

The manual's recipe read a lag of 1.2 s as 1.2, 1.2, 1.1 and 1.2 s in four screenshots.

## Measuring

`cascade/trail` compares digests of keyframes, and of one audio frame in eight. Audio samples are now taken beside video too, which adds about 8 bytes to an offer. That measures a standby that has only the audio.
The default alone did not mend that case: its test has a lag of 4 s.

Keeping samples for ten minutes in place of ten seconds brought three new ways to be wrong.

| Case | Without a rule | The rule |
|---|---|---|
| A looped file, on a standby that leads a little | Its keyframe matches the last round, so it seems to trail by a whole loop | A connection sends in order, so a match must not lie before the previous one |
| Two encoders that make one equal keyframe of a black picture | That match would replace the default | Agreement is counted. Keyframes that the other never had cancel it |
| A second ffmpeg on the same test pattern, started a minute later | It trails by a minute, so a takeover freezes for a minute | If it opened with the same frame, over 5 s after the other, it is a replay |

Another rule for replays was dropped on paper: believe a first match only up to 5 s. A primary that stalls for 8 s before anything has been measured would then pass for a replay.

Audio does not measure a sender that has video. Two video encoders can share one audio encoder, and two ffmpegs make the same bytes of one test tone.

## What counts as a restart

A loop around ffmpeg should not pay 2.5 s and a group for each restart. So the default does not apply to a sender that connects after the last one's final frame, with the same priority.
Three first guesses were wrong.

- Any sender without a priority counted too. But a primary without one, beside a backup of -1, is a documented set-up. Random faults found repeats in 6 of 400 seeds.
- Beside a screen of one frame a second, a second encoder can connect between two frames, and pass for a restart. It may now not stop the sender on air while it counts as one.
- The offer had to follow the last frame, with all doubt against it. A sender that restarted within milliseconds then paid the default: 8.4 s in the audit, with groups of 8 s. Its offer may now overtake the last frame by 250 ms, and its handshake waits that long, so that its first keyframe can be used.

Two encoders of equal priority that state nothing can still pass for a restart. The manual requires different priorities or a stated trail.

## Long trails

A trail over 10 s left the primary off the air for good. The standby's held frames were then so old that its publication counted as orphaned. `aligned` now goes by whether children carry it.
Holding frames back takes memory, so a sender with a trail over 30 s displaces no working sender. Nor does one that measures over 5 s without having stated that: nobody has agreed to that freeze.

## Layers

A layer can be late as a sender can, and its reports only show when a frame left. If nothing ties two layers together (a shared clock, first keyframes within 1 s, or keyframes on one picture), their skew is now the sender's trail and 250 ms.
A `skew=` parameter of its own was not needed, since the trail already bounds every picture of a sender. Viewers stay on their layer while the skew is over 1 s.
So the origin asks such a sender for one keyframe, which ties a browser's layers together, and otherwise warns `unaligned-layers`.

## Stalls: not skipping the silence failed

A sender that goes on with its next timestamp after a stall has a stopped clock or a backlog, and no wait tells which. The plan was never to skip the silence in the timeline.
That was built (stalls-without-a-skip.patch has its change to `lull.go`), and passed in virtual time. Chromium did not recover from it. Stock ffmpeg was stopped for 4 s:

| Timeline | Freeze | Frames shown in the next 12 s, of 360 | Later |
|---|---|---|---|
| Skips the silence | 5.3 s | 351, 354 | |
| Does not | 4.1 s | 276, 285 | Still 19 to 26 frames a second after 40 s, with a buffer that swung from 0.3 to 2.2 s |

So the timeline still skips, but order no longer rests on that. The sender counts as late by the skipped time until it has caught up by as much. Its timestamps can then run ahead of the wall clock,
which harms nothing: takeovers go by the frames' ages, and cursors by names. The cost is that a stalled ffmpeg with `-re`, which catches up by 5%, leaves its standby on air for a minute or more.
A silence of the video beside live audio is still taken for a stopped clock. It can last for any time, and a standby that counted it would never take over.

## Tests

`treesim/trail_test.go`, `trail/trail_test.go`, `TestStatusSaysWhatATakeoverWillCostAndWhichStandbysWereClosed`, `timeline/backlog_test.go`, `TestALayerThatBeginsAloneIsTiedToTheOthersByOneRequest` and `e2e/browser/stalled-encoder.test.js`.
The default, the restart rule, the long memory, the replay rule, the limit on displacing, the layers' skew and the stall's lateness were each removed in turn, and a test failed each time.
