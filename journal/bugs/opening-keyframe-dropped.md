# A sender's opening keyframe was thrown away

Ids: record-7, record-19
State: fixed
Found by: a model tester (record)

**How it showed.** A sender with 10 s groups published again, and viewers were dark for a whole group. It had a priority and was back within 250 ms; or it reached a restarted origin before the relay did.

**Cause.** The first was held to the 250 ms that two connections may differ by. In the second, the cold origin started from its clock, behind the timeline that the edges had.

**Fix.** A keyframe is no older than its session's offer, and a sender's later session follows its earlier one. An origin starts nothing until a fed child has told it what the fleet carries, and keeps the latest group until then.

**Tries that failed.** At first the offer had to follow the last frame by 8 ms and by the doubt in the ages. A new sender that called 3 ms after the last had hung up lost its keyframe, in 3 runs of 8.
After a hang-up the offer now need only follow that frame.

**Cost.** A stream that is published before any child is there begins about 200 ms after the first is fed.

**Test.** `TestTheKeyframeWithWhichASenderIsBackIsUsed` in `treesim`.
