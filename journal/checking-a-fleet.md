# Checking a fleet, and measuring a standby's trail

Code: `ops/check`, `origin/sizes.go`.

**Problem.** The checklist had seven items that nothing checked. One was to measure a second encoder's trail from ten screenshots. A trail that is stated too short repeats pictures.

The check is a function of the nodes' reports. It fails a fleet for a present fault, for a single machine that would take the event off the air, and for lack of room. The rest is advice.

## The trail

| Option | Verdict |
|---|---|
| Compare decoded pictures or audio | Origins do not decode, and a standby's frames never leave its origin |
| Compare the sizes of audio frames | Our own recipes encode audio at a constant rate |
| **Compare the sizes of video frames** | Chosen. Two encoders spend their bits on the same pictures. An origin notes sizes only while somebody asks |

We had no real footage. Each synthetic scene was encoded in five ways: x264 at a constant rate, with filler, by quality, and at 25 frames a second, and VP8.
The first set had three moving scenes, a test pattern and two still ones. The second had three moving scenes and one that changes evenly, and was made after the first two steps.

| Step, on 20 s | Moving scenes of the first set: found, wrong, of 240 | Other scenes: false lags of 3,000 | Moving scenes of the second: found, wrong, of 240 |
|---|---|---|---|
| One band, agreement 0.35 and a lead of 1.5 | 162, 1 | 34 | |
| Both halves of the time must agree, by 0.45 and 1.6 | 142, 0 | 3 | 89, 2 |
| Two clipped bands in place of the halves, the faster by 0.3 | 160, 0 | 1 | 126, 2 |
| Both by 0.45, after a model of 1,000 scenes had 7 false lags at 0.38 | 156, 0 | 1 | 118, 2 |

A lag counts as wrong if it is out by over 150 ms. Those two were out by 200 ms. The halves were a wrong guess: the higher threshold did all that they seemed to.

Two live ffmpegs were not measured in either of two runs of 20 s, and half of the same encodes' windows were not offline. So the check now goes on for up to 60 s, and asks less agreement of a longer time.
That found 44 of 60 pairs in both sets, and one more that was out by 260 ms. A fixed threshold found 34. It also made 2 false lags among 525 pairs of other scenes, and one for a still picture, so frames of under 100 bytes are now refused.
The two live ffmpegs, started 1.5 s apart, were then measured as 1.54 s apart after 40 s.
These last steps were tuned on the sets that they are judged by. A false lag for a camera that shows another scene fails a sound fleet, and asks for a trail that it does not need.
