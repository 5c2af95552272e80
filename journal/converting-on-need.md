# Converting a feed only when it needs that

**Problem.** OBS on its defaults sends B-frames, and a keyframe every 250 pictures. The gateway refused it 11 times in 40 s while OBS showed "LIVE". `--ladder` took it, but encoded every feed of the gateway three times.
On a machine that was too slow, its ffmpeg was replaced every 6 s, and `status` advised keyframes that the encoder already had.

**Result.** OBS 29 on its defaults plays by RTMP and by SRT (`-obs`): 605 and 614 pictures in 20 s of audio, 1280x720 at 2.5 and 2.7 Mbit/s, with no warning from the origin.
`BenchmarkIngest` with 1080p30 and two B-frames, on three cores of a busy Xeon guest, took 116, 135 and 140% of a core against an estimate of 149. It added 192 to 200 ms at the median, and 353 to 848 ms at the 99th percentile. A fourth run delivered only 387 of its 450 pictures, and its cause was not traced. A later conversion that was starved of cores for 3 s [lost 63 pictures too](bugs/conversion-stays-small.md), which is what one replacement of an ffmpeg that is 2 s behind costs.

## Decisions

**Each track begins by passing, and is converted from the picture that shows a flaw.** B-frames mostly show in the first SPS, but rare keyframes show only after 3 s.

| Option | Why not |
|---|---|
| Hold every feed back until it has shown its keyframes | It adds 2 to 3 s to the start of the good feeds. [AV1 is held all the same](bugs/av1-airs-before-its-conversion.md) |
| Begin at the source's next keyframe | That is 8 s away with OBS, and never comes with intra refresh |
| Encode the pictures since the keyframe, and wait for ffmpeg's next keyframe | Encoding takes about seven times what decoding does, and that keyframe would come after the same picture had passed |
| **Keep the pictures since the entry point, have ffmpeg only decode them, and name the first picture that it is to encode** | Chosen. Playable video passes for one more second meanwhile, and the tests find no picture lost |

The same backlog lets a new ffmpeg begin at once after a crash. It is used once in a group, since a machine that it has failed would fail sooner on a longer one.

**A pause is not a rare keyframe.** The longest step since the keyframe is left out of the 3 s, and a loss starts the count again. Otherwise one stall would convert a good feed for the rest of its connection.

**Two kinds of flaw.** Video with rare keyframes or wide pixels played in 0.7.1, so it is never refused or made smaller: without cores it passes, with a warning. Only video that could not play at all is made smaller to fit.

**The cores are shared out by an estimate, and corrected by the outcome.** Ten seconds of noisy 720p30 took 1.2 s of a core to decode and 7.3 s more to encode, on a busy Xeon guest: 235 and 38 million pixels a second. Real pictures are mostly easier, so the estimate is 250 and 50.
Reading each child's processor time would work only on Linux, and says nothing before the child runs. An ffmpeg that is yielding pictures and still 2 s behind gets two thirds of its lines, which about halves its cost. One that yields nothing has hung, and keeps its size.
It [grows back](bugs/conversion-stays-small.md) once a trial beside it has kept up.

**A conversion runs at niceness 10.** With 1080p60 on one shared core, ffmpeg's threads starved the gateway, which after 30 s ended the feed and blamed its uplink. With the niceness the feed stayed, went from 720 to 480 to 360 lines, and `status` said that the machine was too slow.
Decoding alone was more than that core had. Smaller pictures do not help then, and a lower frame rate would not either, with B-frames.

**The bitrate is the encoder's own, if RTMP's metadata states it.** The fleet was sized for that. Measuring it would take a group, and changing it then a new ffmpeg.

**HEVC both passes and is converted.** Left alone, it is refused to every browser that lacks it, which is all of those here. Replaced, it would lose the bits that it saves the others.

**Short keys and ports.** An encoder without a stream id gets a port, which needs a passphrase since nothing else would guard it. A short key stands for a token, and so must have 12 characters. The token stays on the gateway, and the fleet still judges it.

## A wrong guess

The interval of slides was believed to reach x264. A new child's state had dropped it, so it was always zero. That showed only when zero came to mean "no slides".

## What is left

- AV1 with 8 bits, and HEVC in several tracks, get no H.264 beside them. The log warns, and `--ladder` makes some.
- A conversion lasts until the encoder reconnects, even if its keyframes become regular.
- A loss costs the rest of the source's group, which is up to 8 s with OBS.
- Several video tracks are converted one by one. Their keyframes part if only one's ffmpeg is replaced.
