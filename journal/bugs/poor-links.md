# On a poor link, a picture stands or runs late

Ids: load-1, K30; N1, N2, N6, N80 of f187c207

State: partly fixed

Found by: a model tester (load), thin-links.md and phones-and-wifi.md

**How it showed.** Each breaks P6.

| Case | Now |
|---|---|
| Keyframes queue on the sender's tight uplink, and the viewer loses a burst: frames come over 1 s late | Rarer |
| The same on a link that only just carries the lowest layer | Not seen in 3,000 viewers |
| 45% of all packets are lost: late frames, and gaps over 3 s | No late frames but after a stall. The gaps remain |
| The link narrows to under half of the layer, and the sender ignores requests: gaps of up to 10 s | No fix |
| A keyframe alone takes the link over a second: every frame is late | No fix |

## Causes and fixes

| Cause | Fix |
|---|---|
| A repair could be up to 2 s late, since it brings a viewer up to date at once. That holds after a stall. But a run of repairs, each a little later, kept a picture moving and took it past the second | Such a repair is refused for good, and the picture skips (`drift.go`) |
| It could be that late even when a later keyframe had left, which then waited behind it | It gets no extra time then |
| A queue that built on the uplink for a second passed for a slow encoder, so frames 0.45 s late counted as fresh | That takes four half seconds in a row, not two |
| A frame could wait 0.8 s at the edge however late it had come there | Its delay above counts, down to 0.4 s of its own |

Viewers with a late frame that no stall excuses, in the edge's rig. The last fix changes none of these figures; it is for two viewers in the lab who stayed just a second behind, with no loss.

| Link | Late, before | After | Stood for over 1 s, before | After |
|---|---|---|---|---|
| Bursts behind a tight uplink | 48 of 1,500 | 8 | 498 | 573 |
| Snug | 2 of 900 | 0 | 9 | 34 |
| 2% loss behind a tight uplink | 1 of 300 | 0 | 4 | 8 |
| 45% loss | 7 of 150 | 0 of 450 | All | All |

The lab's `tight-uplink-storm` had 10 and 512 violations among 900 viewers at seeds 11 and 12 when it was found. On three shared cores it now has 4 and 15, and 5 at seed 14. **So it still fails.**

**What remains.** Those that we looked at are single frames just behind a keyframe that came 0.7 to 0.8 s late, and are 0 to 0.13 s over. The edge knows neither the sender's distance nor the jitter that a repair will meet, and allows 0.15 s for both.
In the rig the rest are keyframes, which are repaired however late, since giving one up would stop the picture for over 3 s. About 1% of its viewers stand that long in the first case, as before, and 2% at 45% loss.

**Cost.** A viewer who would have been a second behind for a moment now stands until the next keyframe. `links/snug` was 93.0% clean in one run, where it had been 95.6 to 96.7%; `links/tight-uplink` was 97%. A slow encoder is noticed a second later.

## Tries that failed

| Try | Result |
|---|---|
| No late repair at all | Hardly fewer late frames than with the rule, and 68 of 900 snug viewers stood for over 1 s. At a 360 ms round trip 119 of 300 did, for 66 |
| Sending twice a repair that is the last to come in time, or more late frames beforehand | As many late frames or more. Where it had no room, more stalls |
| At 45% loss, three or four copies of a keyframe's repairs, or up to six at a second request | Gaps over 3 s in 5 to 11 of 900 runs, for 19, and up to 15% fewer frames. Only with ten times the overdraft, which bounds a bad viewer's cost (P7), was it 1 |
| Sending its keyframes three times unasked | No fewer gaps. In three traces the receiver asked for a hole only about three times before it gave up |

## Why no fix is possible

**A keyframe that takes the link over a second.** Every picture needs it first, and the edge has no smaller one. It can be sent late or not at all. Our clients say `link-too-thin`.

**A narrowed link and a sender that ignores requests.** The layer in play no longer fits, and the thinner one's next keyframe is up to a period away. Its cached group repeats pictures (P2), and its deltas have no chain (P1).
That leaves running behind, or standing.

## Slow mobile links

[mobile-links.md](../mobile-links.md) draws them at random. Their long waits now have a reason, and late frames are a fifth fewer. `TestKnownIssues/a-mobile-viewer-runs-late` is expected to fail.

## Tests

`TestALateRepairEndsAStallButDoesNotLetAPictureDrift`, `TestOnASnugLinkNoFrameRunsLate` and `TestAtHeavyLossNoMovingPictureRunsLate` in `internal/edge`, where `TestAFallOntoAShortQueueCostsOneGroup` fails if the first fix comes without the second.
`TestAQueueThatBuildsOnTheUplinkIsNoSlowEncoder` and `TestAFrameThatWasHeldUpAboveMayWaitLessAtTheEdge` in `internal/edge/cache`.
`TestOnAPoorLinkAPictureNeitherStandsNorRunsLate` has the four cases that remain, and is expected to fail.
