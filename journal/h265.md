# H.265

**Problem.** Trucks send it and Apple's devices play it. The gateway could only encode it again, with `--ladder`.

No browser at hand decodes it. Every check is by ffmpeg's decoder, with x265 as the encoder, and with Pion's and GStreamer's packetizers.

| Question | Options | Choice |
|---|---|---|
| Is a picture whole? | Read its slices, as for H.264; or go by what follows it | What follows. Reading needs all of H.265's CABAC. So the gateway holds a picture until the next begins. An origin believes a marker if the sender says `markers=exact`, or once a slice in mid-picture has come without one. A slide from a sender that has never cut a picture goes on at once |
| Is a CRA picture a keyframe? | Only IDR, as for H.264; rewrite it as BLA; or take it as it is | As it is. x265 makes them by default, even with `zerolatency`. Without reordering it has no leading pictures, and ffmpeg shows the same pictures after a leap or a change of layer there. A stricter decoder could object, so the manual says `open-gop=0` |
| B-frames | Refuse every SPS that allows reordering, or only reordering itself | The latter, since some encoders allow it and never use it. The gateway sees it in the first keyframe's timestamps, and an origin when a timestamp goes back |
| Parameter sets after a loss | H.264's vetting; or forget them | Forget them, unless they came only in the SDP. An encoder that sends them once then stalls at its first loss, and is told why |
| Disposable frames | | A sub-layer non-reference picture of the highest sub-layer, with nothing but slices. x265 makes those only as B-frames: 22 of 48 in the test's clip |

Pion's `H265Payloader` cuts unevenly, so it only feeds our reader in a test. mediacommon reads the SPS.

The clips are 48 frames of `testsrc2=s=160x96:r=30`, made with `-c:v libx265 -crf 36 -g 32 -x265-params info=0:scenecut=0:aud=1` and:

| Clip | Options |
|---|---|
| `x265-slices` | `-tune zerolatency`, `ctu=16:slices=2` |
| `x265-10-bit` | `-tune zerolatency -pix_fmt yuv420p10le`, `open-gop=0` |
| `x265-reordered` | `open-gop=0:b-adapt=0:bframes=1` |
