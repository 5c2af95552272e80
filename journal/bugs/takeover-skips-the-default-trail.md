# A takeover on the default trail freezes video for over 3 s

Ids: row 3 of the review of the checks of f187c207

State: partly fixed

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

**What does prove it.** The proof must come from the sender, but need not come from its operator. OBS puts a drawn id of its live source into every offer, and the door now takes it for `twins=` (`frontdoor/source.go`).

| Sender | Sign | Used |
|---|---|---|
| Chromium | The ids of its tracks | No longer, since [two pages can have the same](track-id-is-no-proof.md). With them, a bare page that hung up and sent the same tracks again was on air in 0.15 to 0.21 s, in three tries. With new tracks it took 2.9 s |
| OBS | Its SSRCs, which it draws once for an output, by its source | Yes. No real OBS was tried |
| Firefox | The id of its `MediaStream` | No. A page can put other tracks into that |
| GStreamer, Pion and other libraries | An equal SSRC or `msid` | No. Programs often set them to constants, which a second encoder shares |
| The same | RTP timestamps and sequence numbers that carry on | Not built. None of the stock senders in our tests keeps them |
| ffmpeg | None. It exits, and its loop starts a new process | |

Each sign counts only beside the headers and the offer of the program that is known to draw it. The gateway keeps one `twins=` for an encoder's connection.
Twins that follow each other now have their handshake held as senders with `trail=0` do, so that their first keyframe is of use.
`TestOnlyADrawnIDNamesASendersSource`, `TestARestartOfTheSameSourceWaitsForNoTrail` and the schedule `default-trail-obs-origin-drains` hold this.

The audit's sender draws new tracks, SSRCs, timestamps and a certificate for each session, and so shows no more than a restarted ffmpeg. Its time limits still cannot be kept together with P2.

**A second search for a proof found none.** Take two runs in which a restarted ffmpeg sends the same bytes at the same times. In one its source is live, and in the other it is 2.5 s late.
Both exist for any bytes, since only what the pictures mean differs. So a rule that does not decode must skip 2.5 s in both. These ways to shorten the freeze without a proof were worked out on paper:

| Way | Why it fails |
|---|---|
| Compare `idr_pic_id`, `frame_num` or the parameter sets | They start again with the process, and a second encoder with the same settings has them too |
| Timecodes in the pictures | They would be a proof, but a stock ffmpeg writes none that come from its source |
| Hold the handshake until the trail has passed, so that the first keyframe is of use | ffmpeg encodes that keyframe before it makes its offer |
| Refuse offers until then, so that its loop brings a fresh keyframe | That refuses the only live sender, and ends one that has no loop |
| Send the skipped frames to be decoded but not shown | H.264 has no such flag |
| Delay the old session's last frames by the 1 s that P6 allows | The freeze is still 1.75 s and a keyframe interval, which is over 3 s for the audit's encoder that ignores requests |
| Move the session to another origin, so that ffmpeg does not restart | ffmpeg uses one candidate for its whole session |

In one run, a real ffmpeg that was started again as soon as it had exited froze the video for 2.9 s at a drain.

**A standby no longer gets the default** if it is another encoder ([standbys-without-a-trail.md](../standbys-without-a-trail.md)). The tests above state 2.5 s for it.

**What the audit still finds.** Viewers who join during the wait are told `unavailable`, which is true, but which it counts as a refusal while there is room. Those of its encoder that ignores requests wait over 3 s.
`TestASlowFirstKeyframeDoesNotLengthenARestart` holds the gain. `TestKnownIssues/a-drain-skips-the-default-trail`, whose encoder ignores requests, is expected to fail.
