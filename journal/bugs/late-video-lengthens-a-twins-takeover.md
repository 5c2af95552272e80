# Video that comes after its audio lengthens a takeover between a gateway's sessions

Ids: socket-1

State: open

Found by: a model tester (encoders and clients, on real processes)

**How it showed.** An SRT feed had true timestamps, and its video came later than its audio. `status` gave the gateway's second session a trail of that time less 0.2 s.
The origin on air was killed between a keyframe's audio and the keyframe. With video 0.5, 1.2 and 1.8 s late, the stream froze for 2.65, 3.35 and 3.96 s. The limit is 3 s.

**Cause.** `Tail.Update` dates the samples on air from the newest position on any track, which is the audio's. The standby dates its copy by the video. So it passes over a keyframe whose audio has been on air.

That looks like an error of measurement, but P2 rests on it. A publication has one floor and one lead for all tracks, and both count from the newest position. The measured trail is what makes the lead large enough.

**Tries that were undone.** Both ran in `treesim`, with video 1.5 to 1.9 s late. A run stops after about ten failures.

| | The takeover | A cut, then a move or a heal |
|---|---|---|
| As it is | 3.6 to 3.8 s | No repeat in 20 seeds |
| The standby dates its samples from its newest position too | Under 3 s in 20 seeds | Each of the first 11 seeds repeats audio or pictures, by up to 1.5 s |
| The same, and the lead and the floor grow by the video's lag | 3.5 to 3.8 s, since the floor drops the keyframe | No repeat in 20 seeds |

**Not built.** Origins, edges and viewers' cursors could keep a floor for each track. Or the gateway could hold audio back until its video has come, which delays that audio at all times.

**Tests.** In `treesim`, `TestATwinWithLateVideoTakesOverWithinAGroupAndASecond` is expected to fail. `TestTwinsWithLateVideoRepeatNothingAcrossACut` passes, and fails with the first try.
