# Choosing each viewer's playout delay

**Problem.** Every browser was asked for 200 to 500 ms. On a clean, near link that was most of the delay from camera to screen. On a far, lossy one it was too little.

A minimum of zero would be quickest, but libwebrtc then shows frames as they come and ignores their timestamps. So the edge always asks for some.

## The rule

The edge knows how late each frame leaves, counted from the sender, and feedback says how long each train took. The delay covers the worst of the last 5 to 10 s,
decoding, and one repair. [docs/delay.md](../docs/watch/delay.md) has the table.

The hard part is that **a rise is itself a pause.** The lab's player counts it as frozen time, and so does the edge's rig, which plays a fixed 200 ms beside it.
Frozen time of 100 links each, over 20 to 45 s, with ticks from 10 to 70 ms:

| Population | Fixed 200 ms | First rule | Second rule |
|---|---|---|---|
| `near`: clean | 0.02% | 0.02% | 0.02% |
| `mix-fast`: 0.2% loss | 0.04% | **0.23%** | 0.05% |
| `mix-thin` | 0.09% | **0.37%** | 0.09% |
| `bursty`: 2% | 0.08% | **0.63%** | 0.14% |
| `phones` | 1.0 to 1.1% | 0.96% | 0.78% |
| `capped` | 1.5% | 1.50% | 0.66% |
| `jitter` | 3.5% | 1.03% | 1.32% |
| `snug` | 16% | 6.7% | 6.5% |
| `uplink` | 18% | 5.8% | 5.7% |
| `far-lossy`: 5% at 150 ms | 28% | 3.4% | 3.9% |

The first rule gave a lossy link what its repairs were predicted to need, up to 400 ms, and took a link under 0.5% for clean. On mild links its rises cost more than the freezes that they prevented.
The second passes 200 ms only after the video has really frozen for longer than the rise costs, and allows for a second repair after any loss.
Its allowance was 300 ms in that run. It is now 500, with which `bursty` is within 0.05 points of the fixed delay; `TestThePlayoutDelayFreezesNoMoreThanAFixedOne` holds it there.

Falls are rationed to 0.2% of the time. That bounds the pauses of a link that keeps changing, whatever it does.

**Another wrong guess.** The end of a join's catching up counted as lateness, and kept a near viewer at 200 ms for 10 s. The first second of being live is now left out.

A track without RTX must repair byte for byte, so its history keeps the delay that each keyframe stated. A migrated session states nothing until it is measured, so the browser keeps the last edge's value and nothing is passed between edges.

## In browsers

[docs/delay.md](../docs/watch/delay.md#figures) has the present figures. 0f49a61, by the same tool in Chromium:

| Link | Video | Audio | Frozen |
|---|---|---|---|
| 10 ms, clean | 213 ms | 142 ms | 0.00% |
| 150 ms, clean | 281 | 216 | 0.00% |
| 10 ms, 5% | 215 | 155 | 0.00% |
| 10 ms, 2% bursty | 219 | 153 | 0.00% |
| 150 ms, 5% | 282 | 222 | 3.96% |
| 150 ms, 2% bursty | 284 | 221 | 0.45% |

An earlier measurement with ffmpeg as the sender gave 280 ms where this gives 213. We did not repeat that one.
Audio is heard before it reaches a sound device, whose latency the browser allows for, so it seems early by that much.

## Costs

- A far, lossy viewer is 200 ms further behind than before.
- A viewer at 60 ms sees a stall of 100 ms that a fixed delay would have hidden, once. Its delay then rises.
- The headline's viewers lose 0.2% at a round trip of 40 ms, and are asked for 190 to 200 ms. They gain nothing.
