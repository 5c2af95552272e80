# HEVC with rare keyframes loses a group as its conversion begins

Ids: feeds-1
State: partly fixed
Found by: a model tester, with x265 on its default keyframe interval and no B-frames

**How it showed.** A few seconds after each start, viewers of H.264 lost 93 pictures, and viewers of HEVC 60.

**Cause.** There are two. The gateway stopped the H.264 that it makes beside HEVC as soon as it decided to convert, which is a second before the conversion's first picture.
And the stream then goes from two layers to one. The H.264 layer was later than the other, and an edge cannot tell that the new layer is not that one with a backlog. So it passes over the first keyframe, which might be a repeat.

**Fix.** The second layer goes on until the conversion's first picture, and its later ones are left out. The tester's script now loses 61 to 63 pictures and 60.

**What is left.** The group that the edge passes over. Three ways were weighed and not built. Trusting `twins=` would repeat pictures when a gateway reconnects with a slow layer.
Holding the feed back until it has shown its keyframes, as for AV1, would delay every HEVC start by 2 s. An early second keyframe would shorten the freeze, but only by a constant that fits one lag.

**Cost.** For two seconds both conversions run, which can pass `--convert-cores`.

**Test.** `TestIngestKeepsTheH264BesideHEVCUntilItTakesOver`, which passed 19 of 20 runs at a load of about 50 on 8 cores. In the other, the encoder itself fell behind. The rest has no expected failure: it needs real ffmpeg, and does not show if the second layer happens to be prompt.
