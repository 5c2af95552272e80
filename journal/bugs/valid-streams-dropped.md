# Valid streams lost frames at the origin

State: fixed

**How it showed.** The conformance stream MR2_TANDBERG_E delivered 56 of 603 pictures. After memory management operation 5, `frame_num` starts again, which looked like a missing picture.

**Fix.** The origin reads each reference picture's slice header as far as that operation. Noise behind a real header can read as one by chance, so the old numbering is accepted too until the stream has once followed a reset.

Every other rule that drops frames was then compared with H.264 and RFCs 3550, 6184, 6716, 7587 and 7741.

| Rule | Finding |
|---|---|
| A picture without its marker is cut short | **Mended.** RFC 6184 says not to rely on the marker. Such a picture is read, and carried if it is whole |
| Units without a picture may have replaced one, so `frame_num` must then follow | **Mended.** Filler after the marker made allowed gaps fatal. Units with the last picture's timestamp now cast no doubt |
| An Opus packet has at most 1,154 bytes | **Mended** for packets of several frames, such as 60 ms at 160 kbit/s, and for padding. Each frame goes on by itself. A single frame over 461 kbit/s fits no viewer's datagram, and stays a stated limit |
| A frame begins with macroblock 0 | Kept, and stated. Only Baseline and Extended allow another order, and viewers find a frame's start by it |
| The SPS changes only at an IDR picture; the forbidden bit; the form of fragments and aggregates; no interleaved mode | Required by the standards, or by the negotiated mode |
| Data partitions and SI slices are not carried | Extended profile only |
| A keyframe without parameter sets, after a loss that may have held some | Kept. It needs a loss, and the old sets could damage the picture |
| VP8: a frame has its first payload, its header and its marker; picture ids rise by one | Required by RFC 7741 |
| 2,048 packets in a frame; 1,154 bytes of parameter sets; 64 kB of units ahead of a picture | Kept as limits of size |

One case is left as it was: a PPS between two slices of a picture ends the frame if the slice before it has a marker, which RFC 6184 forbids. The picture is then dropped as short.

**Tests.** `TestFrameNumStartsAgainAfterAReset` and `TestFillerAfterTheMarkerCastsNoDoubtOnAnAllowedGap` in `codec/h264`; `TestAWholePictureNeedsNoMarker` and `TestAnOpusPacketThatFitsNoViewersDatagramGoesOnAsItsFrames` in `internal/origin`.
