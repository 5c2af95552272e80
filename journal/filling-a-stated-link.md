# Filling a stated link

**Problem.** An edge used 77% of a link whose rate it had been told, and the manual advised a link of twice the traffic. Traffic is nearly all of an operator's bill.
A fluid model of the Tidewater mix says that 99% could be used within a delay of 150 ms, because the edge's pace already spreads each keyframe.

## Where the rest went

| Kept free | Share | Now |
|---|---|---|
| The mark for newcomers and higher layers | 15% | 4%, or up to 20% if the queue calls for it |
| Padding, charged to every viewer | 6% | None. An edge pads only below 86% of its pace |
| The pace, for framing and gossip | 3% | The same |
| A front door | 8.5% | That, but 20 Mbit/s at most |
| Each small packet charged as 600 bytes | About 2% of the mix, by calculation | Large packets make up for small ones, so a lull of heartbeats is still held down |

Only a stated bitrate gets the new marks. Packets keep theirs, since those that come in cannot be paced.

## The queue chooses the mark

The edge takes each group's longest wait for the path, and divides it by the share in use. That quotient hardly depends on the share, so the mark follows from it without a loop that could swing.
A median of five groups passes over the extra keyframes of a failover.

| Option | Verdict |
|---|---|
| Add up the keyframes' sizes | Only until five groups have been measured, since a crowd fills a link sooner. Streams are out of phase, so the sum overstates the mix by about a fifth, and a tournament many times |
| Lower the mark while the wait is over budget, and raise it otherwise | Not built. It would keep switching the marginal viewers' layers, and each fall asks for a keyframe |
| No floor under the mark | Not built. Keyframes of 30 deltas would leave 62% of the link idle, and `full` would be untrue. The floor is the old fill |

## Results

In the simulation, with 50 to 70 viewers on a link of about 50 Mbit/s, two seeds each. Delay is each frame's beyond its viewer's quickest.

| Schedule | In use, before | Delay p99 | In use, after | Delay p99 |
|---|---|---|---|---|
| `link-is-filled`: keyframes of 127 ms, as in Tidewater | 79.2%, 79.0% | 92, 95 ms | 93.6%, 92.8% | 119, 114 ms |
| `link-leaves-room-for-keyframes`: 240 to 290 ms | 78.6%, 78.4% | 216, 183 ms | 76.4%, 76.8% | 193, 174 ms |

So 18% more traffic costs about 23 ms of delay.

**A wrong guess.** The marks for raising and keeping a layer are only 2% apart now. The measured overhead swung by more than that with each keyframe, so two viewers of 79 changed layers for ever in the controller's model.
It is now averaged over exactly one group first.

**Another.** Two seeds of twelve had a p99 of 174 and 182 ms, at 95% in use. We blamed the mark for keeping a layer, but lowering that left 3 of 24.
In each of those, one viewer had just been lowered, and had asked the sender for a keyframe, which everybody then got on top of the periodic one. A fall now waits for the next keyframe while what is sent still fits.
All of 24 seeds then pass, with 91.3 to 95.1% in use and a p99 of 111 to 136 ms.
