# A takeover on the default trail freezes video for over 3 s

Ids: row 3 of the review of the checks of f187c207

State: open

Found by: a model reviewer, on the checks

**How it shows.** Two encoders state no `trail=`, ignore requests, and have a keyframe every 2 s. When the first or its origin fails, the video freezes for over 3 s in 9 seeds of 20. The tests' senders stated `trail=0`, so none of them showed it.

**Cause.** The standby may be showing pictures that viewers have seen, so the takeover skips 2.5 s and then waits for a keyframe ([trail.md](../trail.md)). No fix was tried: a shorter default repeats pictures of any encoder that is later than it.

**Test.** `TestKnownIssues/a-takeover-skips-the-default-trail` is expected to fail. So is the scenario `faults/standby-default-trail`, whose one run broke P6 144 times, with gaps of up to 4.6 s. The schedules `default-trail-*` must pass, and only `default-trail-takeover` allows for the trail.

**A drain pays it too.** Since [a second encoder is no longer taken for a restart](second-encoder-taken-for-a-restart.md), a lone sender that publishes again without `resume=` also skips its trail. In the audit, the drain of an origin froze video for 0.66 s at f187c207, and then did for 3.1 to 3.7 s.

**What was won back.** The origin timed its request by the lag of the sender's last keyframe. For an encoder that makes keyframes only when asked, that is the first, which came about 0.7 s late.
But what makes a keyframe slower than other frames comes after its capture. The request now goes by the latest frame. The rule for what may be shown is unchanged, so a request that is too early can cost only time.
In an audit with nothing but drains of origins, the longest freeze of an encoder that answers requests fell from 3.72 to 3.12 s.

**Why the rest cannot be won back.** 2.75 s of it is the default trail and the lag that no origin can measure. An encoder that ignores requests then adds the wait for its keyframe.
Skipping less needs proof that the new session's pictures are no later than the old one's. None of these is such proof:

| Sign | A history that shows it, and would repeat pictures |
|---|---|
| The fleet itself closed the session, and an offer follows at once | The encoder's wrapper answers any failure by starting on its backup feed, which is 2 s later |
| The same address, token, offer or DTLS certificate | That wrapper again. Or the very same command, whose source begins each reader at its last keyframe, as RTMP servers and HLS do |
| The frames come at real time, with no burst | ffmpeg with `-re` paces such a source, and stays as late as it began |
| RTP and RTCP times | They are drawn anew, or say when the encoder had a picture |
| The bytes match nothing that was aired | A new encoding of an old picture matches nothing either |

Comparing decoded pictures cannot tell a repeat from a still scene, and the new origin has none of the old ones. Holding frames back before the drain would cut the freeze into two, but would skip the same pictures, and put viewers behind live.
So P2 and f187c207's promise that a restart skips no default trail cannot both hold, and P2 is kept. Only the sender knows more, and says so with `trail=0` or `resume=`.

**What the audit still finds.** Viewers who join during the wait are told `unavailable`, which is true, but which it counts as a refusal while there is room. Those of its encoder that ignores requests wait over 3 s.
`TestASlowFirstKeyframeDoesNotLengthenARestart` holds the gain. `TestKnownIssues/a-drain-skips-the-default-trail`, whose encoder ignores requests, is expected to fail.
