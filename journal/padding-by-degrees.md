# A half-empty edge pads by degrees

Code: `edge/overload/sends.go`.

**Problem.** In `scale/event` with 368,280 viewers, the edges took 1,145 µs for a second of a viewer, which is 2.3 times the floor. They had 930 viewers on three shards, and were 35 to 50% busy.
The witnesses' bytes were 1.079 times the media, between the 1.045 of no padding and the 1.125 of all. So about three fifths of them were not padded, and `sendmmsg` was over half of an edge's profile.
An unpadded viewer of the mix takes 115 sends a second, and a padded one 26.

## The curve

`egress/mix_test.go` has a viewer of four streams. These are its sends a second, and its wire bytes for each of payload.

| Padding | None | 1% | 2% | 3% | 4% | 6% | 8% | 10% |
|---|---|---|---|---|---|---|---|---|
| A tick of 39 ms | 138 | 93 | 73 | 59 | 51 | 39 | 31 | 26 |
| 50 ms | 136 | 89 | 70 | 57 | 47 | 35 | 28 | 23 |
| 66 ms | 135 | 86 | 67 | 54 | 44 | 32 | 26 | 26 |
| Wire bytes, at 50 ms | 1.064 | 1.074 | 1.084 | 1.094 | 1.104 | 1.125 | 1.145 | 1.162 |

**Wrong guess.** We expected a longer tick to help a half-empty edge. Without padding it saves no sends, since each frame has packets of its own size.
The first percent of padding saves 47 sends, and the eighth saves three. So all or nothing was the worst rule.

## Chosen

From 20 to 40% of the processor, the padding rises from 1 to 8%, and the tick from the square root's value to 0.2 ms a viewer, up to 50 ms. Padding lowers the load, so an edge settles where the two meet.

- It needs 125 viewers on a shard. With fewer, the time goes on wake-ups and short ticks, and the edges of `link` and `screens` stay as they were.
- It is only for links that have three times their layers' rate, so no narrow link carries more than before.
- Those viewers also get [the short tick](edge-cost.md#the-short-tick).

The price is bandwidth. An edge that is 20 to 50% busy no longer keeps to 1.075 wire bytes for each of media, which was the target of 0.7.0.

## Measured

`bench/cost` with 400 viewers on one Zen 5 core, on a guest that was doing other work. One build ran once without the rule and once with it. The counts are sound, and the times are rough.

| For a second of a viewer | Without | With |
|---|---|---|
| Sends | 115 | 48 |
| kB | 813 | 843 |
| µs | 1,061 | 744 |
