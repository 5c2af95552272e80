# What each feature costs, against 0.6.0

The headline measures one path: H.264 with stated markers, to viewers with AES-GCM over UDP. This file times the others, to find the worst gap.
Three alternating runs of 0f49a61 and of this release as it was at bc04c0d3, side by side on a 32-core Zen 3 guest. Medians, with ranges. Later work on the edge's send path is not in them.

## At an edge

`spillway-lab bench --scale 0.5 --only ROW`, each on five cores, audience included. Each release ran with its own lab.

| For each core used | 0.6.0 | Now | Change |
|---|---|---|---|
| `thin`: viewers of 300 kbit/s | 3,797 (3,614-3,822) | 3,002 (2,985-3,093) | **-21%** |
| The same without offload | 3,297 (3,030-3,550) | 2,752 (2,542-2,941) | -17% |
| `tcp`: Gbit/s | 3.39 (3.22-3.56) | 2.98 (2.90-3.02) | -12% |
| `aes-cm`: Gbit/s | 2.06 (2.06-2.08) | 1.95 (1.94-1.97) | -5% |
| The same without offload | 1.65 (1.62-1.77) | 1.70 (1.45-1.72) | Within the spread |
| `unsegmented`: Gbit/s | 1.64 (1.58-1.71) | 1.56 (1.42-1.67) | Within the spread |

These edges were far from full. The likely cause is that such an edge now [ticks faster and pads less](short-tick-and-padding.md), which spends idle time on delay and bandwidth.
That was not confirmed, and these rows were not measured on a full edge.

## At an origin and a packager

A Go program sent 8 s of a noisy test pattern through `spillway up`, without `markers=exact`, as a stock encoder does. One Go viewer watched. Small is 360p30 at 500 kbit/s, and large is 1080p60 at 8 Mbit/s.

| | The origin's per cent of a core: 0.6.0 | Now | Median delay in ms: 0.6.0 | Now |
|---|---|---|---|---|
| VP8, small | 4.6 | 5.4 (4.6-5.4) | 6.3 | 3.1 |
| VP8, large | 6.9 | 7.1 (6.7-7.4) | 6.9 | 3.2 |
| CAVLC, small | 5.1 | 5.9 (5.6-6.2) | 40.3 | 3.3 |
| CAVLC, large | 13.5 | 15.9 (15.4-16.1) | 24.3 | 4.6 |
| CABAC, small | 5.2 | 6.2 (6.2-6.8) | 39.7 | 4.0 |
| CABAC, large | 8.0 | **23.4** (22.9-23.9) | 23.4 | 5.7 |

CABAC costs three times what it did, because 0.6.0 did not read it. That is the price of [proving pictures whole](proving-pictures-whole.md), and `markers=exact` avoids it.

A packager took 2.8% of a core (2.6-3.6) for the small CABAC stream, and 5.4% (5.2-6.8) for the large one, without audio or HLS viewers. 0.6.0 had none. The gateway has [its own file](ingest-gateway.md#a-second-look).
