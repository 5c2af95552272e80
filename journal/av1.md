# AV1

**Problem.** Traffic is nearly all of an operator's bill, and Spillway carried only H.264 and VP8.

## A frame

A `media.Frame` is one temporal unit. It has exactly one shown picture, and any hidden ones before that, so reordered AV1 needs nothing like the refusal of B-frames.

| Part | Option | Verdict |
|---|---|---|
| Putting OBUs together | Pion's `AV1Depacketizer` | It keeps state between packets, and drops a broken fragment in silence. We need an error for the whole frame. It checks our packer in a test instead |
| Cutting | Pion's `AV1Payloader` | It cuts unevenly, and ends packets where OBUs end. Chromium takes any such end for that of a frame. It feeds our reader in a test instead |
| Headers | mediacommon | It has no reader of frame headers, and its sequence header lacks what those need. We use its reader of bits |

A frame is disposable if every picture in it has `refresh_frame_flags` 0, and it has nothing but pictures. Showing an earlier frame does not count, since that resets the decoder if it was a keyframe. Nor does a stream with frame ids.
A test leaves out the marked frames of three real clips, and dav1d then gives the same hashes for all the others. SVT-AV1 with `rtc=1` has 24 such frames in 48, with its defaults 12, and libaom none.

For the middle level, a frame reads every buffer that its header names, whether or not a block uses it. Only frames with a temporal id above 0 can be marked, so SVT-AV1, which writes none, has no middle level.

A frame is whole if it has no hole, has its marker, ends no OBU halfway, shows one picture, and has tiles behind each frame header. Whether the last of several tile groups is there is not read from the bitstream. That needs the whole of an inter frame's header, with the sizes of its references. It matters only for a sender that sets the marker on a frame that it has cut short.

The clips are 48 frames of `testsrc2=s=160x96:r=30`, made by ffmpeg 8 with `-g 32` and:

| Clip | Options |
|---|---|
| `svt-rtc` | `-c:v libsvtav1 -preset 9 -b:v 120k -svtav1-params rc=2:pred-struct=1:rtc=1` |
| `svt-reordered` | `-c:v libsvtav1 -preset 9 -crf 50` |
| `aom-tiles` | `-c:v libaom-av1 -usage realtime -cpu-used 8 -b:v 100k -tile-columns 1 -aom-params num-tile-groups=2:timing-info=model` |

## Timed messages

In H.264 a message is a payload of its own. In AV1 that would end a frame for Chromium, so the origin cuts the frame again with a metadata OBU of type 31 in it. Clients see it as SEI of type 5, and captions (type 4) likewise. The digest by which two origins recognise one encoder leaves those OBUs out.

## Older nodes

Nearly every browser offers AV1, and a session's formats go to its backups. An edge of 0.7.1 indexes an array of four with each format's codec, so it would have crashed on the first viewer that it backed up. The newer codecs therefore travel in a field of their own, which it skips.

A sender that offers AV1 beside another codec still gets the other, as it did before. Otherwise an upgrade would have changed its codec, and shut out the viewers who lack AV1.
