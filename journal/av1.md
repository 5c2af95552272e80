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

A frame is whole if it has no hole, has its marker, ends no OBU halfway, shows one picture, and has all the tiles that each frame header counts. That count needs the picture's size. Where a picture borrows it from a reference, and the sizes in its group differ, any group of tiles is taken for all.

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

An edge of 0.7.1 refuses the viewers of a stream that has only AV1, and drops any such frame for a session that it already has. Its packager names the stream as unsupported. That is from reading its code.

## The saving

Two generated game scenes of 8 s at 720p30 were encoded at four rates each, with a keyframe every 2 s and one thread. These are mean changes of bitrate at equal PSNR and SSIM against x264 `veryfast` `zerolatency`.
The cores are for the flying camera at 2 Mbit/s, on a busy machine. No camera footage was at hand, and this ffmpeg has no VMAF.

| Encoder | Flying camera | Fixed camera | Cores |
|---|---|---|---|
| SVT-AV1 4.2, `rtc=1`, preset 8 | −33%, −18% | −38%, −33% | 1.3 |
| Preset 9 | −28%, −15% | −31%, −28% | 0.9 |
| Preset 9, reordered | −42%, −37% | −63%, −63% | 1.0 |
| x265 `superfast` | −36%, −19% | −24%, −6% | 2.1 |

The mean of preset 8's four figures is −30%. So the lab's `screens` gives its AV1 ladder 0.7 of the rates.

## The gateway

A track's codec decides its layer's, so an encoder's two ladders are simply six tracks. Several connections for one stream stay what they were, a sender and its standby: two clocks could not be aligned to a picture.

`--ladder` reads AV1 from ffmpeg as IVF, since mediacommon and astits cannot read it from a transport stream. SVT-AV1 writes no captions, so they are carried past ffmpeg as they are for H.264.

x264 is given a quality and a cap, so it spends little on an easy picture. SVT-AV1 without delay aims at a rate, and on such a picture the cheaper codec would have cost more. So it has a floor on its quantiser.
These are 4 s of the fixed camera, in kbit/s and dB of PSNR. The caps are 2,000 and 1,400 kbit/s.

| | x264 | No floor | `-qmin 20`, chosen | `-qmin 28` |
|---|---|---|---|---|
| As it is | 1,120; 41.9 | 1,397; 42.5 | 975; 41.9 | 660; 41.0 |
| Blurred | 772; 50.2 | 1,168; 51.7 | 453; 48.8 | 318; 47.3 |

With four busy cores, viewers who joined in a stream's first second began on H.264 in 6 runs of 16, and had AV1 one or two groups later. Why was not traced.

## The lab

Its AV1 has real headers and noise for tiles, so the origin proves the levels as it does for an encoder, and the judge checks every byte with a reader of its own.
One run of `screens` took 40.0% of the bytes of H.264's top layer. One in which no viewer offered AV1 took 48.4%, so 8 points are the encoder's. Every viewer was clean in both.

## The packager

It takes one codec of a stream, the one that most players have. Offering both would double the renditions of every stored index, and Chromium's own player fails when it changes codec as it adapts.

mediacommon 2.9.3 refused SVT-AV1's sequence header, and 2.11.0 reads it. Both refuse one with a decoder model, and OBUs with an extension, which Chromium's layers have. So samples are made by our own code.
For the header, the library gets a copy of the same length without that model, and the true bytes are put back afterwards.

An initialisation section's name says its codec, so a replay can choose its black picture without reading a file. `export` refuses a recording whose codec changes, and names the two ranges to ask for: MP4 allows several sample entries, but they are not known to play.
