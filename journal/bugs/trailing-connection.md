# A standby that trails unseen repeats pictures

Ids: K3, order-2, order-7, owed-4
State: fixed
Found by: standby-senders.md; a model tester (the fixes to order and takeovers)

**How it showed.** A standby whose frames left its encoder 1.2 or 1.5 s late stepped viewers back by about a second at the takeover.

**Cause.** An origin can time the path, and not a delay inside the encoder. It allowed 250 ms.

**Fix.** Offers carry a checksum of each layer's latest keyframe, and children pass it to every origin. A sender that is off the air and brings the same keyframe later is taken to trail by that much, up to 5 s.
A checksum that either has brought twice is of a still picture, and leaves the trail as it was. Each keyframe is judged anew for 5 s, since the standby may bring it first.

**Tries that failed.** At first a trail held against every sender. An ffmpeg that was restarted on a test pattern repeated its own last session's keyframes, was taken to trail the backup by 4 s,
and stopped the picture that long as it came back. Holding a trail only against the sender that it was measured on lost it when that connected anew, and a primary that failed again at once stepped viewers back by up to 3 s (owed-4). It now holds against any sender of that priority, until a keyframe shows otherwise.

Judging a keyframe only as it came was wrong both ways. x264's keyframes of a still picture alternate between two sets of bytes, so after 7 s of black a level standby was taken to trail by 4 s for good,
and its takeover took 5.2 s (now 1.2 s). And a repeat wiped out a true trail, so that pictures came twice. One checksum for all layers named only the last of the keyframes that come together:
a simulcast standby that had just begun to trail went on air with another layer's, and stepped back 1.6 s.

**Cost.** The gap at such a takeover grows by the trail. Two encoders that make the same bytes from one file count as one encoder. If another encoder takes the primary's priority, the standby keeps its trail.

## Why no fix seemed possible

This is what the script media/K3 still shows: a second encoder, with other bytes and sender reports that stamp each picture as it is sent.

| History | What the standby's origin gets | Right answer at the takeover |
|---|---|---|
| The standby is live | These packets, at these times, with these reports | Start at its next keyframe |
| It gets the same source d seconds late | The same, bit for bit, if the scene is the same | Skip d seconds more |

- Skipping does not serve, since d has no bound. A skip that covers d = 1.5 s adds that much to every takeover, which then breaks P6 with keyframes 2 s apart, and still fails at 1.6 s.
- Refusing a standby with other bytes refuses every second encoder and second camera, and leaves the stream dark.
- Decoding does not settle it. A replay that the director meant looks the same as a late copy, and no node has both senders' frames until the takeover.

Equal bytes that come over 5 s later have two histories too: a connection that trails, or a second encoder that was started later on the same file or test pattern. Each second more of that bound is a second of darkness for the latter, and any bound can be passed.

**Tests.** `TestAConnectionThatTrailsUnseenIsFoundOutByItsKeyframes`, `TestAStillPictureLeavesAConnectionsTrailAsItIs`, `TestAStandbyStillTrailsAPrimaryThatHasConnectedAnew`, `TestAConnectionThatHasJustBegunToTrailIsFoundOutOnEveryLayer` and `TestARestartedEncoderThatRepeatsItsOwnKeyframeIsNotTakenToTrail` in `treesim`.

## The fix that ended it

The delay cannot be measured, so the sender states it, and the default is 2.5 s ([trail.md](../trail.md)). Measurements reach to ten minutes.
The tests are `TestTwoEncodersRepeatNothingAndCostOnlyTheTrail` and `TestAConnectionThatTrailsByOverFiveSecondsRepeatsNothing`.
