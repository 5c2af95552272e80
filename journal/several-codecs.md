# Several codecs in one stream

**Problem.** A cheaper codec saves bits only for viewers who decode it. So a stream needs a ladder in each codec, and nodes of release 0.7.1 know only three video tracks of one codec.

## Between nodes

| Option | Verdict |
|---|---|
| Send the other ladder only while the whole fleet speaks protocol 6 | No. Chunks outlive an agreement in the relays' logs. A node that is rolled back would refuse one, and wait at that hole for good |
| Convert for each link | No. Relays pass on a chunk's bytes, and all tracks share one sequence of numbers |
| Write the other ladders' chunks so that old nodes pass them on and never play them | Chosen (`wire/tracks.go`) |

Such a chunk reads to an old node as a piece of audio that begins no frame. Its real slot is in flags that fit the two bytes that flags already took. An old edge therefore serves the first ladder, which has the codec that the most clients play.
A request for a keyframe of a slot above 2 has its own tag, which an old relay skips. Behind one, those layers get only the keyframes that the encoder makes anyway.

`MaxLayers` stays three, and now means one ladder. So ranks in URLs, statistics, session logs and the overload controller mean what they did. A stream has six slots in all.

## At the edge

| Option | Verdict |
|---|---|
| The cheapest by measured bitrate | No. Rates wobble, and two edges would choose differently. The order of codecs is fixed |
| One codec's whole ladder for each viewer | Only for clients that may not follow a change, as many programs choose their decoder once. They keep it through migrations, and [even while it stops](bugs/a-stock-player-is-moved-to-another-codec.md) |
| One ladder of the cheapest layer at each size | Chosen for browsers and our clients. A sender can then afford the cheap codec for one size alone, and a slow device takes it for small pictures only |

The writer makes the ladder for each of the 64 sets of layers at every keyframe, so a viewer holds no list. A stream with one codec has none of that.
Our player states the sizes that it decodes smoothly in its offer, and does not leave the codec out. A stream that has only that codec still plays.

In Chromium and Firefox, changes between AV1 and H.264 or VP8 left no gap over 96 ms, at 15 frames a second. With real processes of 1483a7da as the relays and then as the edges, Chromium played on with gaps under 300 ms, and the old edge counted no malformed message.
Chromium 156 could not send several codecs itself: its page stopped answering once the field trial for that was on.

A draining edge stops at the first keyframe of any layer that its viewer decodes. If it went by the viewer's ladder, and the next edge chose another, pictures could come twice.

**Review.** A model reviewer who did not write the change checked the two constants that left `testdata/formats.txt`. The only slot in a call is `FrameID.Slot`, which is video's, and which 0.7.1 looks for among its layers and never indexes with. Nothing stored has a slot's number.
No call carries `CodecLimit`, but 0.7.1 indexes an array with a frame's codec too: see [the bug](bugs/av1-beside-older-edges.md). The offer tests are as strict: their refusals now remove AV1 as well, and the answer is still compared in full.
