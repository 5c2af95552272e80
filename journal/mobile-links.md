# Slow, lossy links with deep queues

**Problem.** On such links a few viewers ran over 1 s behind, or waited over 3 s with no reason.

The schedule `mobile-links` and the rig's population `mobile` draw them: 1.33 to 3 times the lowest layer, swinging by up to 8 times, with 0.5 to 3 s of queue,
0.5 to 5% loss in bursts, round trips of 60 to about 300 ms, jitter and stalls. Of the simulation's first 1,800 viewers none waited 3 s for a first frame, 3 had a gap over 3 s,
and 111 had a frame over 1 s late. For all but 8 of those it was the end of a stall.

## What the traces showed

- **Gaps:** two keyframes in a row lost a packet and its repairs. The client said nothing, since the link was not too thin.
- **Lateness:** the link's rate fell, and the real queue was 400 to 800 ms while the pacer believed in 50. For a round trip the pacer assumes that the link drains at its own pace,
  which while it searches is 1.6 times the estimate. A burst that takes the feedback makes that longer.

## Tries

Of 3,000 viewers in the rig:

| | Gap over 1 s | Over 3 s | Late while moving | Late frames |
|---|---|---|---|---|
| Before | 525 | 2 | 18 | 1,101 |
| No search while feedback shows a queue | 515 | 1 | 22 | 1,001 |
| Drain the modelled queue at the delivered rate | 583 | 5 | 23 | 1,208 |
| Judge stale frames by the last reported queue | 650 | 5 | 14 | 907 |
| Every repair twice, on far links with room | 509 | 3 | 24 | 1,007 |
| Lower the capacity behind a steady queue | 493 | 2 | 19 | 1,089 |
| **Search with a gain that builds 50 ms in a round trip** | 467 | 4 | 20 | 842 |
| Fresh seeds: before | 529 | 3 | 30 | 1,086 |
| **Fresh seeds: with that gain** | 461 | 2 | 18 | 845 |
| And half the pace while feedback is missing | 481 | 2 | 24 | 816 |

Only the gain was kept. It changes neither `phones` nor `snug`. In `jitter`, 10 of 300 were not clean, against 5.

Our clients now say `packet-loss` when video keeps coming but has made no frame for 2.8 s, and they have asked for a packet again meanwhile. The simulation believes that only
if the viewer's own link has just lost one. The lab gives it no credit, so its promises are as strict as before. With it, 200 seeds have no wait over 3 s without a reason, and no frame 2 s late.

## What remains

About 0.6% of these viewers have a moment over 1 s behind, usually one frame and at most 0.3 s over in the traces. What has entered a queue cannot be called back, and the edge learns of a fall a round trip later.
Giving up frames sooner trades it for longer freezes, as the fourth row shows. `TestKnownIssues/a-mobile-viewer-runs-late` is expected to fail.
