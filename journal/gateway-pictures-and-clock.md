# The gateway finds pictures and keeps time by itself

## The problem

The gateway believed two things that no encoder promises: that a message is a picture, and that timestamps run evenly.
An RTMP sender with a message for each slice gave viewers [a quarter of each picture](bugs/gateway-took-slices-for-pictures.md).
Any jump, stray or late track [restarted the whole feed](bugs/one-track-restarted-a-feed.md).

## Where a picture ends

| Option | Why, or why not |
|---|---|
| Wait for the next picture | Always right, but it costs a frame's time, and a still picture would never leave |
| Trust a sender whose first pictures came whole | It was the rule for transport streams. A sender that begins to cut later gives a partial picture |
| Leave out `markers=exact`, so that the origins read | Each picture is read twice, on the scarcest machines, and a ladder is not covered |
| Read only each message's last slice | It saves up to three quarters with four slices. It would miss a slice that was lost before the sender, which the origins found in SRT feeds |
| **Read every slice at the gateway** | Chosen. One assembler serves both protocols and the ladder, and the origins read nothing |

Reading is bounded at 25 Mbit/s for each feed, so that a heavy feed cannot fall behind. Beyond that, and for other codecs, a picture waits for the next.

`BenchmarkIngest`, by RTMP with 1080p60 at 8 Mbit/s in one CABAC slice, three runs of each in turn:

| | Share of a core | Video's delay: median | 99th percentile |
|---|---|---|---|
| Before | 9.2% (8.2 to 10.2) | 1.5 ms | 5.0 ms |
| After | 23.1% (21.3 to 24.4) | 3.8 ms | 11.9 ms |

That misses the gateway's earlier target of 10%, for the sake of a right picture. SRT was not measured again. Its pictures used to be read by the origins instead.
The manual's increments for AAC and SRT are from [the earlier runs](ingest-gateway.md).

## Time

One `clock.Clock` maps a feed's timestamps to a clock that runs evenly, so sessions and ffmpeg processes never notice a jump.

- **Restarting with `--trail 0`** was the cheap fix. It still loses the rest of a group, and restarts the tracks that had no trouble.
- **One offset for the feed** cannot follow a single track. **An offset for each track** loses the tracks' relation at a splice. So each has its own, and takes another's if that fits.
- A stray is told from a jump without holding anything: the first odd packet goes where it was expected, and only the second changes the offset.
- A leap forward may be dropped frames in a backlog. It is believed if another track has got that far. The first version forgot that a muxer may put that track ahead, and left 300 ms strays out of step in the tests.
- A track that is steadily late, while another is not, is moved on after 0.4 s. Allowing for drift during its silence was a wrong guess, which put it 120 ms out after a minute.
- A whole feed that is steadily late after a silence is passed on with its own timestamps. Moving them on would save viewers the origin's 2 s of waiting. But a queue that neither grows nor drains looks the same, and the origin must know of it, or a return from a standby could repeat pictures.
  So a paused `ffmpeg -re`, which makes up only 5%, now stays on air. Its feed used to be ended.
- The video goes on through a jump without waiting for a keyframe. A splice to another source in mid-group is still found by its `frame_num`, as it is when the timestamps are continuous.

These are real processes with 480 pictures, a keyframe every 2 s, and AAC. Before, a jump froze the video for 3 to 4 s, and the audio's pause ended the feed.

| Trouble | Longest gap in the video | Pictures in the export |
|---|---|---|
| Both tracks jump by 70 s or 1.5 s, or wrap at 2^32 ms | 0.04 to 0.1 s | 480 |
| The video alone jumps by -3 s; the audio alone by 1.5 s; one stray of -500 s | 0.05 s | 480 |
| A jump of -70 s, into a ladder | 0.07 s | 477, as the ladder holds three |
| The audio pauses for 0.5 or 3 s, or begins after 6 s | 0.04 s | 480 |
| The whole feed stands still for 3 s | 5.0 s | 480 |

## RTMP's chunks

The library cannot return an aggregate's body, and knows no modifiers. The guard already followed every chunk header, so it now joins the chunks too, and hands the library one plain message at a time.

**Review.** A model reviewer who did not write the change read the tests that it altered, and saw the new ones fail under 13 mutations of the code.

- `TestPace` no longer ends a feed that stalls for 3 s and then runs 5% fast. That is a change of behaviour, not a looser check: a queue that builds up and stays, or a slow link after a stall, still ends it.
- `TestTheOriginMustProvePicturesWhoseEndsAreInferred` went with its code. Nothing then showed that the gateway uses package `picture` at all, so `TestTheGatewayJoinsSlicesAndCountsAPictureThatLacksOne` is new.
- "Keeps starting again" and the count of late frames assert what they did, with workloads that still cause them.

The reading cannot be skipped for RTMP. A message's length does not say that no further slice follows, and in CABAC only the whole slice tells where it ends. [Small jumps parted the tracks](bugs/small-jump-parts-the-tracks.md), which is fixed.
