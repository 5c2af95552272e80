# H.265

**Problem.** Trucks send it and Apple's devices play it. The gateway could only encode it again, with `--ladder`.

No browser at hand decodes it. Every check is by ffmpeg's decoder, with x265 as the encoder, and with Pion's and GStreamer's packetizers.

| Question | Options | Choice |
|---|---|---|
| Is a picture whole? | Read its slices, as for H.264; or go by what follows it | What follows. Reading needs all of H.265's CABAC. So the gateway holds a picture until the next begins. An origin believes a marker if the sender says `markers=exact`, or once a slice in mid-picture has come without one. A slide from a sender that has never cut a picture goes on at once |
| Is a CRA picture a keyframe? | Only IDR, as for H.264; rewrite it as BLA; or take it as it is | As it is. x265 makes them by default, even with `zerolatency`. Without reordering it has no leading pictures, and ffmpeg shows the same pictures after a leap or a change of layer there. A stricter decoder could object, so the manual said `open-gop=0`. That was wrong: see [open groups](#open-groups) |
| B-frames | Refuse every SPS that allows reordering, or only reordering itself | The latter, since some encoders allow it and never use it. The gateway sees it in the first keyframe's timestamps, and both see it when a picture's order count goes back. Timestamps alone [missed it](bugs/h265-order-judged-by-timestamps.md) |
| Parameter sets after a loss | H.264's vetting; or forget them | Forget them, unless they came only in the SDP. An encoder that sends them once then stalls at its first loss, and is told why |
| Disposable frames | | A sub-layer non-reference picture of the highest sub-layer, with nothing but slices. x265 makes those only as B-frames: 22 of 48 in the test's clip |

Pion's `H265Payloader` cuts unevenly, so it only feeds our reader in a test. mediacommon [cannot read every SPS](bugs/valid-h265-taken-for-malformed.md), so we read it.

The clips are 48 frames of `testsrc2=s=160x96:r=30`, made with `-c:v libx265 -crf 36 -g 32 -x265-params info=0:scenecut=0:aud=1` and:

| Clip | Options |
|---|---|
| `x265-slices` | `-tune zerolatency`, `ctu=16:slices=2` |
| `x265-10-bit` | `-tune zerolatency -pix_fmt yuv420p10le`, `open-gop=0` |
| `x265-reordered` | `open-gop=0:b-adapt=0:bframes=1` |

## Open groups

The first trial of a leap to a CRA picture never met an equal order count, which is 3 to 6 values of 256. [One that does](bugs/open-group-resets-nothing.md) damages the whole group.
Each option was tried with ffmpeg 9.0, on a change between two x265 streams at six places around such a picture.

| Option | Places with the right pictures | |
|---|---|---|
| Leave it | 3 of 6 | |
| Relabel it as BLA, of any of the three types | 3 of 6 | This is the standard's own way to splice, and we built it first. ffmpeg keeps its old pictures all the same |
| Put an end of sequence or of bitstream before it | 3 of 6 | |
| Count only IDR pictures as keyframes | Not tried | x265 on its defaults has just one, so a gateway would have to convert it, and by WHIP nobody could join |
| Rewrite it as an IDR picture, and count its group's order from 0 | Every place in the tests | Chosen. It takes reading an intra slice's whole header, since that gets shorter. The coded blocks stay as they are |

The last is sound because a track with leading pictures is refused, no other picture may refer to one before its CRA picture, and short-term references are distances.
Long-term references are not, so a group that uses them is refused.
