# Frames that a viewer can do without

**Problem.** Every delta frame counted as a reference for the next. So an edge that was short of bits for a viewer had two means, a lower layer and a skip, and both wait for a keyframe.
Browsers with temporal layers make frames that nothing refers to: every second one, with 29 to 35% of the bytes in two recordings of Chromium.

## The contract

`media.Frame.Disposable` says that every other frame decodes to the same picture without this one, and that it carries nothing else. False means "not proved".

| Option | Verdict |
|---|---|
| Trust the sender's label: a temporal id, or the dependency descriptor | No. A wrong label gives a damaged picture, and ffmpeg labels nothing |
| The origin proves it from the frame's bytes | Chosen. Each codec's `Recutter` does so, and an edge never looks inside. AV1 would need `refresh_frame_flags` 0, and VP8 a frame that refreshes no buffer and no probabilities |
| A level and a sync mark for every frame now | Left for [the middle level](#the-middle-level), which needs other proofs |

The mark is the seventh flag of a chunk. Release 0.7.1 skips it and passes the chunk's bytes on, so an older edge sends every frame, and an older origin marks none. No protocol version was needed.

## The proof for H.264

`h264/disposable.go` has the reasons, by the sections of the standard.

| A frame is kept if | Because |
|---|---|
| A slice has `nal_ref_idc` above 0 | It is a reference |
| Its `frame_num` is not the one that was due, or three references have yet to count up by one, or [the last such picture kept its number to itself](bugs/disposable-picture-takes-a-number.md) | A gap makes a decoder invent references. An encoder that gives every picture a number would show a gap at each drop |
| It is a field | The decoder pairs it with the next |
| It brings a parameter set that viewers lack | Later frames use that |
| It has a unit other than slices, prefixes, filler and SEI | An end of sequence changes the decoder's state |
| Its SEI is other than timing, filler or empty captions, or the origin adds a timed message | A viewer would miss that |

An encoder with captions puts them in every frame, mostly as padding. Keeping all of those would leave such a stream nothing disposable.

`TestRealStreamsDecodeTheSameWithoutTheirDisposableFrames` decodes each stream with ffmpeg, whole and thinned, and compares the pictures' checksums. All were equal.

| Stream | Disposable pictures | Their bytes |
|---|---|---|
| Chromium with L1T2, 640 wide | 197 of 400 | 35% |
| Chromium with L1T3 | 197 of 400 | 29% |
| x264 without B-frames | 0 of 200 | 0 |
| x264 with one B-frame, or a pyramid of three | 95 of 200 each | 29% |
| x264, interlaced, with three B-frames | 140 of 200 | 53% |

## The cursor

`Cursor.passOver` moves past a disposable frame only once its successor has come, since the picture may rest on the last frame. It leaves at most 170 ms between two pictures, so slides lose nothing.
Packets are numbered as they are sent, so the viewer sees no gap.

**A trap at a hand-over.** The heir rebuilt the numbers of the last 50 frames by walking back through its own cache. After thinning it would have repaired a packet with bytes of another frame.
Sending it a mask of the frames passed over is not safe, because 0.7.1 would skip the mask. So `Timestamps` now ends at the first such frame, and a new field names the earlier ones by position.
With the old description, 19 of 20 seeds of `thinned-hand-over` fail. Without the new field, 20 do.

That schedule also showed two faults of any hand-over on a full link, in 3 of 200 seeds. The heir had 64 repairs for half a second of lost packets, and now gets those that the viewer had earned.
And a tick seldom ended where a frame did, so the hand-over waited until the viewer counted as unreached. A planned hand-over now finishes the delta frame in hand.

## When a viewer thins by itself

At first a live viewer thinned only while it waited for a lower layer's keyframe, and its next frame would arrive over 300 ms late. [That has changed](#a-viewers-own-link).

The first rule was to thin whenever frames were late. These are means of 16 seeds, with six or nine viewers each, in the simulation. "Frozen" counts gaps over 200 ms.

| Link | Figure | Never | From 150 ms | From 300 ms | 300 ms, or whenever waiting for a lower layer | 450 ms, likewise |
|---|---|---|---|---|---|---|
| Halved, three layers | Frozen | 6.9% | 5.2% | 5.1% | 5.1% | 5.6% |
| | Longest gap | 0.67 s | 0.52 s | 0.51 s | 0.51 s | 0.54 s |
| | Frames shown | 91.7% | 91.8% | 92.4% | 92.4% | 91.8% |
| 70 to 95% of the top layer | Frozen | 1.2% | 1.2% | 1.1% | 1.1% | 1.1% |
| | Frames shown | 97.8% | 96.0% | 97.1% | 95.8% | 95.6% |
| 88 to 98% of the only layer | Runs that skip a group's end | 16 | 0 | 0 | 0 | 16 |
| | Frames shown | 88.4% | 81.6% | 81.6% | 81.6% | 87.2% |
| 115 to 140% of the top layer | Frames shown | 99.5% | 99.2% | 99.5% | 99.5% | 99.5% |
| Mobile | Frozen | 29.9% | 29.7% | 30.3% | 30.1% | 29.8% |
| | Frames shown | 98.2% | 96.0% | 97.9% | 97.5% | 98.0% |

**That rule was wrong by the lab's judge.** On real processes, with one layer of 800 kbit/s on links of 780, the judge's frozen time rose from 10.1 and 10.5% to 13.4 and 13.5%, and nine viewers lost their clean record.
Thinning shows fewer frames than a skip does, since those that it drops are the small ones, and the judge counts each missing frame as frozen time. Whether many short gaps are better than one of 240 ms is for a real browser to say.
So a viewer with no lower layer to go to does not thin.

| That rule | Never | Thinning |
|---|---|---|
| Halved link, 48 seeds: frozen, longest gap, frames shown | 5.5%, 0.55 s, 93.4% | 4.7%, 0.47 s, 93.4% |
| Mobile links, likewise | 30.1%, 0.73 s, 98.3% | 29.9%, 0.70 s, 98.3% |
| Real processes whose links fall to 50 to 83% of the top layer: the judge's frozen time, in four runs | 3.7 to 4.1% | 3.7 to 4.1% |

The gain is small, as expected: a halved link lacks more than 30%.
`Cursor.Thin` is for a controller that knows of a shortage sooner.

## The judge

A synthetic frame's truth says whether it is disposable, and names its real reference. The judge keeps one reference, as the decoder does.
A dropped disposable frame breaks no promise, but counts against the viewer's bitrate as a frame of the mean size, which is more than it was worth.

**Review.** A model reviewer who did not write the change read the lab's chain and wire checks, the simulation's `follows`, the cache's watcher and `e2e/field`. For a stream without disposable frames, each is the old test.
With them, each trusts the sender's truth and not the server's mark. A record that cb59949 wrote opened, with the same count of frames and the same verdicts.

## In real clients

A model tester published Chromium's simulcast with L1T2 and L1T3, with captions in every seventh frame, and the lab's sender with `disposable: 0.3`. A message was posted every 0.37 s.
Chromium, Pion and GStreamer watched through links that narrowed, some with 1 or 2% loss, through drains and kills, and with origins, relays or edges of 1483a7da. Each picture was compared with ffmpeg's decoding of what was sent.

| Two Chromium viewers; 1.2 Mbit/s on links of 1.0 and then 0.9, for 9 s each; a keyframe in 12 s | An edge of 1483a7da | Thinning |
|---|---|---|
| Frozen time, by Chromium's own count | 8.1 s each | 0.8 s each |
| Messages missed, of 129 | 23 | 0 |
| Frames passed over | 0 | 192 |

That is one run of each. A sender that answers requests leaves little to gain: its viewers passed over 24 frames in a run at most.

Chromium and Pion showed no wrong picture, and thinning cost no caption or message. Live HLS and a recording of such a stream had every frame.
GStreamer 1.22 was never thinned for. Once, at 1% loss, its receiver passed on a frame without one of its two slices, and showed ten wrong pictures. No frame had been passed over, and no edge had failed yet. That was not traced further.
The Firefox at hand has no H.264.

## The proof for VP8

A frame is disposable if it is shown, replaces and copies no buffer, sends no map of segments, and leaves the probabilities, the segments' values and the loop filter's deltas as they were.
The origin follows that state from each keyframe, because libvpx's error-resilient mode sends the same deltas in every frame. A rule of "no update" would have found nothing.

`TestRealStreamsDecodeTheSameWithoutTheirUpperLevels` compares the pictures of ffmpeg's own decoder and of libvpx, whole and thinned in three ways. All were equal.

| Stream | Frames | Disposable | Middle |
|---|---|---|---|
| Chromium with L1T3, 640 wide | 150 | 75 | 35 |
| Chromium with L1T2 | 150 | 37 | 36 |
| libvpx with three levels and `-error-resilient default` | 100 | 50 | 23 |
| The same without that option. Its labels are the same, but each frame keeps its probabilities | 100 | 0 | 0 |
| libvpx without levels | 100 | 0 | 0 |

**A wrong guess:** that L1T2 makes every second frame disposable, as it does in H.264. In VP8 half of its upper frames are references for the next.

## The middle level

No frame can prove that later ones will not refer to it. So the origin makes a forecast and a proof, and safety rests on the proof alone.

| Option | Verdict |
|---|---|
| A level and a sync mark, with a ceiling in the cursor that rises at sync frames | No. "No later frame reaches back past this one" cannot be proved when the frame comes |
| `Middle`, a forecast; and on every later frame `Reach`, how far back the oldest middle frame lies that it reads | Chosen. A cursor sends no frame whose reach includes one that it passed over. An encoder that breaks its pattern costs the rest of a group, and no wrong picture |

`codec/levels` marks the level once it has twice begun afresh. It stops for the group if a base frame reads a middle one, or if four middle frames in a row each need an earlier one, since that level would never return.
The cursor passes a middle frame over only once it has seen a successor that does not need it. So a message in the frame just behind it keeps both.

| Codec | What a frame reads |
|---|---|
| H.264 | The active entries of its reference list, from the slice headers. The stream must allow gaps in `frame_num`, and leave marking to the sliding window. The hint is `nal_ref_idc` 1 |
| VP8 | No header says it. The origin reads every macroblock's mode and motion vectors, but only while a buffer holds a middle frame, and up to 4096 by 2304 pixels |

A release 0.7.1 edge that took over a session could send a frame that needs one which was passed over. So `Place.Last` is then left out, and a new field has the last frame. That heir waits for a keyframe.

## A viewer's own link

A viewer now thins whether or not it has a lower layer: without disposable frames from 300 ms late, and without the middle level from 400 ms.
The lab's judge counts each missing frame as frozen time, so by its count this is a little worse on a link that lacks only a few percent (see above). But the target is the longest gap, and Chromium's own count fell tenfold.

| The link falls to 65 to 75% of the only layer, and no keyframe comes | Result |
|---|---|
| The schedule `halved-link`, disposable frames alone | 5 of 12 seeds have a gap over 0.5 s. In the one that was traced it was 2.5 s |
| With the middle level | 4 of 200, all traced ones behind [a short queue](bugs/halved-link-with-a-short-queue.md) |
| Chromium, from 2 Mbit/s to 800 kbit/s under a stream of 1.2 | A longest gap of 174 ms, and every picture equal to ffmpeg's |

## A frame that is lost for good

The edge sends an empty repair for every packet of a disposable frame whose repair is refused, or has failed and is 250 ms late. Until then a real repair is better: it is as quick, and shows the frame.

- A browser needs them for the packets that it has too, and never asks for those. So all go three times, 40 ms apart.
- They go from the last packet to the first. By libwebrtc's source as we remember it, a filled hole can release the later slices of an H.264 frame, and in this order the frame has been passed by then. The other order was not tried.
- Chromium is known by its `User-Agent`, since Safari's offer is much the same and has not been tried. The Go client has a flag in its offer: that of 0.7.1 would take an empty repair for padding, and deliver part of a frame.

| Client | What was lost | Longest gap |
|---|---|---|
| Chromium, H.264 in three slices | All; the first packet; the second; all but the first | 131 to 174 ms, with every picture equal to ffmpeg's |
| Firefox, Chromium's VP8 | All | 113 to 165 ms. For a frame that was not disposable, 3.2 s |

**A wrong guess:** that a repair has failed once a request comes a round trip after it. The Go client asks a little sooner than that each time, so no frame was ever skipped.

**Review.** A model reviewer who did not write the change read `synth.Held`, the simulation's `follows`, the cache's `holds` and `e2e/field`. Without a middle level each accepts exactly what its predecessor did.
`holds` takes any frame since the last keyframe, but pictures must rise, so that can only be the reference. `TestAViewerThatFallsBehindThinsBeforeItSkips` changed one case with the rule, and gained the case just under the limit.
`TestAnEncoderThatBreaksItsPatternCostsTimeAndNoWrongPicture` failed one seed of 200 because it stopped calling `Continue`, as no sender does. It now goes on, and asserts the same.

The browser test took every second frame for disposable. On crowded cores Chromium's encoder breaks that pattern, and 2 of 4 runs failed. It now knows such a frame by the edge's empty repairs, which it also requires.
