# A second encoder was taken for a restart of the first

Ids: leads-3 of f187c207; N79 of f187c207

State: fixed

Found by: a model tester (leads)

**How it showed.** On default settings, an encoder 2 s later than the one that had just hung up repeated 39 to 50 pictures.

**Cause.** A sender of the same priority that connected after the last frame was spared the default trail.

**Fix.** That rule is gone. Only the same sender, by `resume=`, or its twin is spared.

**Why a restart cannot be spared.** Take two histories. In one, an encoder hangs up and starts again on its live source. In the other, it hangs up and a second one starts, with the same URL, token and settings, behind the same address, on a copy of the source that is 2 s late.
The nodes get the same offers at the same times. The pictures are newly encoded in both, so their bytes match nothing that was aired, and RTP, RTCP and RTMP times say only when the encoder had them. The same holds at the gateway.
Any rule that shows the first history's first keyframe shows the second's too, and repeats 2 s. Only the sender can tell them apart, with `trail=0` or `resume=`.

The rest of the freeze is the wait for a keyframe after the trail. An encoder that takes requests is asked for one then, and is back within 3.1 s (`TestARestartCostsAnEncoderThatCanBeAskedOnlyTheDefaultTrail`).
Holding ffmpeg's handshake until then gains nothing, since it [encodes its first picture before it offers](old-sender-stopped-too-soon.md).

**Cost.** In the simulation, a quick restart with a keyframe every 2 s and no stated trail freezes the video for over 4 s, where it took under 1.5 s. With `trail=0` it still takes under 1.5 s.
The longer wait also had doors call the stream `not-live` meanwhile (turn-3, from a model tester of senders). A waiting sender now keeps its stream listed.

**Tests.** `TestALaterEncoderThatFollowsAnotherOfItsRankRepeatsNothing`, `TestARestartedEncoderWaitsOnlyForItsTrail` and `TestRandomFaultsOfLoopsAndSendersThatStateNothing`. The second bounds the cost on the defaults, and so does `TestIngestHasARestartedEncoderBackAtItsFirstKeyframePastTheDefaultTrail`.

**Review.** A model reviewer who did not write the change found two tests looser than in f187c207, and could not restore them.
`TestARestartedEncoderWaitsForNoTrail` held the defaults to 1.5 s. It now measures 4.1 to 4.6 s, and its successor allows 4.87 s. `TestIngestHasARestartedEncoderBackAtItsFirstKeyframe` now needs `--trail 0`, so a restarted encoder with one keyframe is no longer tested on the defaults.
The manual has lost its promise that a restart skips no default trail. The reviewer agrees that the old limit and P2 cannot both hold here. So this fix trades a longer freeze for P2, and the new tests are not as strict as the old.
