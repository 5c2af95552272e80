# The ingest gateway

**Problem.** Production trucks send SRT or RTMP with AAC. The only way in was `feed.py`, which checks no stream key, always re-encodes (2.1 cores for 1080p60), drops the second audio track,
and took 970 ms from camera to screen by RTMP and 1,500 ms by SRT, against 280 ms by WHIP. The aims were under 30 ms added to untouched video and Opus, under 100 ms with AAC, and under 10% of a core for 1080p60 at 8 Mbit/s.

**Result.** From camera to screen took 320 ms by RTMP and 470 ms by SRT, in one run each, though without the B-frames that `feed.py` was given. [The manual](../docs/publish/rtmp-and-srt.md#delay-and-cost) has the added delays.
At first SRT at 30 frames a second missed its aim (42 ms), and processor time met its aim only for RTMP with Opus. [A second look](#a-second-look) mended most of that.

## Decisions

**The fleet judges tokens.** The gateway has no secret. Waiting for the WHIP offer's refusal would have let strangers send frames and start ffmpeg, and SRT can give a reason only in its handshake.
So doors got `GET /whip/...?check`. It also says how many origins there are, so that a fleet of one is not sent a standby's offer every second, whose refusals would set off an alert.

**Libraries parse, and guards bound them.** gortmplib allocates what a chunk header announces, up to 10 MB on each of 62 chunk streams, and nests AMF without a limit. Its errors quote the connect command, and so the token.
A guard now reads each chunk header first. The library's own track reader waits 2 s, so we read its messages instead. astits keeps a PES packet of any size, and mediacommon's reader does not say which pictures follow a loss.
A filter in astits's two hooks does both. SRT's sequence numbers tell it of losses that the 4-bit counters would miss.

**A picture goes on only when it is known to be whole,** since the gateway says `markers=exact`. A PES packet without a length ends only when the next begins, which costs a frame.
Stuffing in a packet nearly always marks the end too, but the standard allows it anywhere, so at first we did not use it.

That was not enough for PES packets that state a length. The gateway infers from the first pictures that each is one packet, and a muxer that changed its habit would get a partial picture through.
So the gateway does not say `markers=exact` for video that it passes on from a transport stream, and the origin proves each picture. That costs the origin its reading. The SRT delays in the manual were measured before this change.

**Timestamps pass through ffmpeg.** Counting samples would be out by 180 ms after three minutes if a sample clock is wrong by one part in 1,000. The child gets and gives MPEG-TS with `-copyts`, and its resampler follows the timestamps.
Over 27 hours of such audio, converted faster than real time and across the 33-bit wrap, every Opus packet followed the last by exactly 20 ms, and the error at the end was 10.2 ms one way and 9.4 ms the other (`-run InSync -sync-length 27h`).
The first try had one step of 9 ms, when the resampler first stretched and started afresh to do it. `flags=res` keeps it running from the start. ffmpeg 5.1 gives the same figures over three minutes.
Video goes to the ladder as IVF, which has a length for each picture and takes any codec.

**The gateway drops its own backlog.** An origin learns of a queue from late sender reports, and the gateway's are never late. So media that is 2 s later than usual is dropped there.

**Both sessions have one priority.** At first they had 2 and 1, as the manual advises for other senders. Chromium then concealed 15 to 22% of the first seconds of an SRT feed in two runs of three.
Both sessions were open before the first keyframe, so the likely cause is that the standby won the race, and the primary then took the stream back. That change back also follows every restart of the primary's origin.
`apart` could not serve either, as it would keep a second gateway out of a fleet of two origins. The sessions now have labels and `apart-from=`, and the second opens after the first keyframe.
Chromium then concealed 0.00% in all 30 periods of 5 s, in five runs. A sixth, on three shared cores at a load average of 150, failed with 2.0%. With a keyframe every second, an origin's death froze the video for 0.5 to 1.7 s.

**No `encoder=own`, and no `trail=` of its own.** The sessions share an encoder. They offer no PLI or FIR, so they need no permit. The gateway cannot see the delay before it, and passes on only a trail that the operator states.
Offering no PLI first made the origin take the gateway for ffmpeg and report every 5 s, so that each session seemed dead after 400 ms. `a=spillway-heartbeat` asks for the usual reports.

**An encoder that is sending keeps its place.** By WHIP a newcomer replaces it. RTMP and SRT encoders reconnect by themselves, so two would replace each other for ever.

## Processor time

Share of a core for 1080p60 with two sessions, as the median and range of three runs. Each change was timed in turn with a default of its own.

| | RTMP, Opus | RTMP, AAC | SRT, Opus | SRT, AAC |
|---|---|---|---|---|
| `GOMAXPROCS=4` | 8.3 (7.5-8.3) | 12.9 (12.6-13.1) | 15.0 (13.9-15.2) | 19.2 (17.2-19.4) |
| `GOMAXPROCS=1` | 6.2 (6.2-6.3) | 10.3 (10.0-10.5) | 11.9 (11.3-12.3) | 15.9 (15.5-16.0) |
| `GOMAXPROCS=4`, again | 7.7 (7.7-8.2) | 12.2 (11.4-12.4) | 14.5 (13.2-14.7) | 18.7 (18.4-18.7) |
| `GOGC=400`, and Opus at complexity 5 | 7.5 (7.5-8.0) | 11.5 (11.1-11.5) | 13.9 (13.4-14.3) | 18.0 (17.0-18.2) |

Neither was kept. One thread would not carry 64 feeds, and the other gains under a point for memory and quality. In a profile on a busy guest, Go's `sysmon` and scheduler took over 40% of the gateway's time,
one `sendto` for each packet 13 to 20%, and the feed's own goroutine 12 to 23%. So the cost is in waking up: gosrt passes each packet through several goroutines, and the publisher through one more.

## A second look

Three alternating runs of `BenchmarkIngest`, before and after, on four cores each of a Zen 3 guest. Medians, with ranges.

### A picture ends at its stuffing

Since the origin now proves every picture of a transport stream, a wrong guess of its end costs a freeze and never a damaged picture. So the reason against using stuffing had gone.
The video's median delay fell from 42.6 ms (41.9-42.7) to 8.2 (7.5-8.7) at 30 frames a second, and from 23.1 to 7.4 at 60. What is left is mostly gosrt's tick.

- A muxer is trusted after 25 pictures that ended at their only stuffed packet, and never again once it has stuffed within one.
- A picture of about the largest size so far still waits, since a muxer may cut pictures at that size.
- With `--ladder` every picture waits, since nothing proves what ffmpeg is given.
- astits hands over a unit only when the next begins. The filter gives it a made-up packet, whose counter is out of step so that astits then drops it. Writing a length into the PES header would have failed over 64 kB.

The first version also took an adaptation field of flags alone for stuffing. It passed every test, and lost one picture in 300 of GStreamer's: with 183 bytes left, `mpegtsmux` writes such a field and puts the last byte in another packet.
A line in a log gave it away. Now 900 pictures from GStreamer, from ffmpeg, and from ffmpeg with `-muxrate` come out the same with the rule as without.

Not built: reading the slices in the gateway, which would double its processor time; and taking packets from SRT before their time, which gosrt does not offer.

### Processor time

Per cent of a core, for 1080p60 with two sessions.

| | RTMP, Opus | RTMP, AAC | SRT, Opus | SRT, AAC |
|---|---|---|---|---|
| Before | 8.0 (7.6-8.7) | 11.8 (10.5-12.3) | 14.6 (12.9-14.8) | 17.8 (16.4-17.9) |
| One segmented send for each frame | 7.2 (6.1-7.5) | 11.7 (8.9-11.9) | 14.0 (11.9-14.6) | 16.6 (13.9-17.8) |
| A timer slack of 1 ms | | 9.9 (8.1-10.0) | 10.8 (9.9-11.0) | 13.0 (11.9-14.0) |
| Both | | 8.7 (6.9-9.0) | 10.4 (8.2-10.5) | 11.9 (10.7-13.5) |

The guess was that the sends would give most. They gave about a point: in a profile, sending fell from 11% of the time to 6%.
The slack gave four. Go's monitor thread wakes at the first system call after a pause, and then sleeps 20 µs at a time while any goroutine runs. On a guest each such sleep is dear.
No setting of Go's changes that, and the thread exists before `main`. So the gateway sets the slack and replaces itself with a fresh copy. It costs under 1 ms at the 99th percentile of the delay.

Only the gateway sends in segments. For other clients a queue on their own machine would drop whole frames, and they have little to save.
One thread for each feed was rejected: strangers' TLS handshakes would share it with the feed.

### Probes and metrics

`--monitor` is not called `--admin`, since `SPILLWAY_ADMIN` would then name one port for a node and a gateway that share an environment file. It has no default, so that several gateways can share a machine.
Readiness asks the doors to check an empty token. A door's own `/readyz` would not do, since it speaks of edges.

## What is left

1. **Processor time with SRT.** gosrt reads one datagram in each system call, passes it through three goroutines, and ticks every 10 ms. None of that can be configured.
2. **One SRT picture in a hundred still waits for the next,** because it fills its last packet, or is the largest so far.
3. **Languages** have [their own list](languages.md).
4. The gateway cannot call an SRT encoder that listens, and takes no PCM. It checks tokens only at the doors that it was given.
5. `internal/sim` has no gateway. Its logic is tested in virtual time against a stand-in door, and its failovers with real processes.
6. Untested: OBS, hardware encoders, RTMP timestamps past 32 bits, and the ladder's delay and cost at 1080p. Each fuzz target of the gateway has run for one to three minutes and found nothing.

**An outage longer than SRT's latency is not always a loss.** The test of damaged feeds cut the link twice for 0.7 s, at a latency of 0.4 s, and once the gateway reported no loss. libsrt keeps its packets for about a second, so late repairs are the likely cause.
The test now adds a third outage of 1.5 s, with the same assertions, and passed 10 runs of 10.
