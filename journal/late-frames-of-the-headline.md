# The headline's late frames come with the takeover

Code: `edge/sender/schedule.go`, `rtc/transport/shard.go` and `edge/backup/standby/takeover.go`.

**The question** was which seconds of `tidewater` have its late frames, and what the shard does in them. We had expected the keyframes' rounds of the settled audience, and meant to redesign those.

## The trace

[A patch](late-frames-of-the-headline.patch) has each shard write its counters every 20 ms. It counts the frames of four-stream viewers that have waited over 95 ms in the edge, keyframes and catching up aside.
The guest had 32 cores of family 25, model 17. Its host stole 2 to 5% of the busy time, and a viewer cost 790 to 1,020 µs by the minute. So 760 viewers a core were about as much as 900 on a quiet machine. Two earlier runs, at 1,000 and 900 a core on hosts that stole 12 to 19%, collapsed. These are means of the four survivors in one run, part of which was under `perf`.

| Seconds | Viewers | The shard, % of the core | Other threads | Sends a second | MB a second | Frames over 95 ms |
|---|---|---|---|---|---|---|
| The surge, 4 s before the takeover | 545 | 50 | 14 | 17,000 | 464 | 0.2% |
| The 2 s with the takeover | 764 | 71 | 19 | 25,100 | 606 | 17% |
| The next 2 s | 912 | 76 | 16 | 30,100 | 699 | 11% |
| The next 2 s, as the surge ends | 957 | 81 | 10 | 26,700 | 727 | 6.6% |
| Settled | 950 | 70 | 5 | 24,400 | 838 | 0.5% |

**So about three quarters of the late frames lie in six seconds.** An edge that will settle at 75% of its core has 90% or more then, and falls behind. Handshakes, new backups and a collection take 11 to 14 points more than usual.
Newcomers and movers take more sends for fewer bytes, and the movers' keyframe goes to everybody.

## What this round's fixes had added

A steady viewer costs no more. On a quiet machine of 32 Zen 3 cores, 14ed9b3f carried 1,426 and 1,419 viewers for each core used, at 800 and 900 a core, and 46529776 carried 1,330 and 1,355.

The cost was in the takeover. [The long term](term-follows-the-risk.md) ends after 1 s, and our clients ask again after 1.1 s and their stagger. A backup took those with the least stagger last, at about 1.2 s.
So a fifth of the dead edge's viewers sent an offer and then migrated after all. Most newcomers whose first frame took over 500 ms had come in that same half second. 14ed9b3f missed that limit even at 800 a core, with 595 ms.

## Each change by itself

Whole runs cannot show a few percent on that guest. So six edges with a steady audience drew their options afresh for each group of 2 s, and we regressed the differences between neighbouring groups.
The three runs had 360, 330 and 420 groups, at 93, 90 and 79% of a core. The ranges are one standard error, and no gain in late frames is over three of those.

| Change | Processor time | Frames over 95 ms | Kept |
|---|---|---|---|
| After a long term, those who are about to ask again are taken over first | | | Yes. Viewers who made a request fell from 29% in one run to 8 and 5% in two |
| A viewer's tick ends before its media outgrows one send, at 50 ms at least | +0.4 ± 0.6%, with 2.9% fewer sends | -21 ± 10% | Yes |
| A tick of 52 ms for everybody | +2.0 and +0.2 ± 0.5% | -15 and -28 ± 13% | No. Thin streams gain from the longer one |
| A shard with no rest reads every 6 ms, as one that naps does | -1.4 ± 0.6% | -14 ± 10% | Yes |
| It reads every 20 ms while it is behind | -0.1 and -0.6 ± 0.5% | -11 and -33 ± 13% | No. A handshake would wait three times for that |
| The audiences of streams are counted as they change | The walk had 0.8% of a profile. It was not profiled again | | Yes |
| 10% of padding, not 8 | -0.5, -0.1 and -1.4 ± 0.6% | -7, -7 and -6 ± 13% | No. It is not worth the bytes |
| Shorter ticks for twice as long before a keyframe | +0.2 and +0.7 ± 0.5% | -11 and -15 ± 14% | No |
| Trains of up to 192 kB | -0.3 and +0.3 ± 0.5% | -18 and +5 ± 15% | No |
| The shard never renews its time slice | +0.6 and +1.3 ± 0.5% | -8 and -4 ± 15% | No |
| It renews it every 7.5 ms, not 4 | +0.7 ± 0.5% | +11 ± 16% | No |
| Naps of 3 ms, not 6 | +1.5 ± 0.5% | +28 ± 19% | No |
| A steady viewer's full tick waits while the shard is behind | +0.4 ± 0.5% | -4 ± 15% | No |
| A viewer who has yet to rise is padded freely | The young viewers' sends stayed at 10,500 a second | | No |
| A young viewer's savings for padding start full | Those sends fell from 10,600 to 9,200, in one run each | | No |

The last two need a link that is known to have room, and a mover's is not for its first two or three seconds.

The shorter tick goes by a viewer's packets a second. In `tidewater` that is 60% of the audience, and the witnesses are among them. The late frames above are only such viewers'. The others' delay was not measured.

**Wrong guess.** We took the second send of a tick for the limit of 54 packets. It is as much the budget: the audio and the small pictures would need about 13% of padding to share the game's train.
So a four-stream viewer takes 26 to 28 sends a second at any tick from 50 to 66 ms ([the curve](padding-by-degrees.md#the-curve)).

**Not built.** `vmsplice` would spare the kernel's zeroing and copying over loopback too. But nothing would say when a page may be used again, so a slow reader on the same host would get damaged packets.
