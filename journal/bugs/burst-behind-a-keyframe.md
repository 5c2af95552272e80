# A burst of loss that ended behind a keyframe cost another 0.7 s

State: fixed

Found by: the lab's run of `scale/breadth`, with 400,000 viewers

**How it showed.** While every link lost 2% in bursts of four, there were 1,869 gaps of over 1 s. In 742 the viewer had skipped frames, and those peaked at 1.5 s. Most of the others lasted 1.0 to 1.1 s.

**Cause.** At ten packets a second a long burst lasts most of a second, and often spans a keyframe. The edge gave no extra time to repairs of frames before a keyframe that had left, so it refused the oldest.
But the Go client does not leap to a keyframe. It waited 700 ms at that hole, with all later frames in hand.

**Fix.** On a link that carries 1.5 times its layers, such a repair gets the usual extra time. That does not hold for a layer that the viewer has left, or on an edge that is behind.

These are viewers who froze for over 1 s, on the same seeds.

| Audience | Before | After |
|---|---|---|
| A link that is cut for 950 ms across a keyframe: the gap | 1.8 s | Under 1.25 s |
| The scenario's stream and loss for about 15 s, in the edge's rig: of 2,000 | 20 | 11 |
| The same for 10 s, in the simulation: of 3,000, with a first version of the [other fix](bursts-pass-for-a-shared-link.md) too | 12 | 6 |
| 5, 15 and 30 frames a second, with 2 to 3% loss in bursts of 3 to 8: of 1,500 each | 16, 5, 10 | 16, 5, 10 |
| The population `mobile`: of 1,000 | 172 | 175 |
| The population `uplink`: of 1,000 | 16 | 13 |

In those two populations, 9 viewers had a late frame before and 8 after. The edge sent 0.005% more packets to the second audience. The scenario itself was not run again.

**The floor.** A viewer sees a hole only when a later packet arrives. So the least gap is the burst, up to a frame interval and a round trip. In the traces, all repairs of a burst left together on the first request that arrived.
With 100 ms between packets, a burst of nine takes a second. The remaining gaps that we traced were such bursts, or ones in which the uplink also lost the requests.

**Not built.** The lab's bursts last for a number of packets, so heartbeats end them sooner, and sending those earlier would shorten the rest of these gaps. With a report every 60 ms in place of 400, none of 1,500 viewers froze for 1 s.
But a radio's burst lasts for a time, whatever is sent. There the heartbeats would be load for nothing, so we left them alone.

**What remains.** Heartbeats for overdue feedback can spend a sparse stream's repairs down to the last four. One viewer of those 2,000 was left with that few after a long burst on its uplink, and froze for 1.6 s.

**Test.** `TestABurstThatEndsBehindAKeyframeIsRepairedWhole`.
