# Synthetic streams that browsers play

**Problem.** The lab has no codec, yet it must test with frames that a browser decodes, at any size from 150 bytes to
300 kB, and a checker must be able to tell from the bytes alone whether a frame is whole and what it depends on.

## The picture

| Option | Outcome |
|---|---|
| Random bytes behind an H.264 header | Not built: no browser shows them, so nothing could test the player |
| Paint with raw (I_PCM) macroblocks | Not built: one costs 386 bytes. A delta of the lowest caster layer affords two, and a 150-byte frame none |
| Flat 16×16 macroblocks | Not built: a 320×180 picture has 20×12 of them, too few for a counter |
| **A mosaic of flat 4×4 cells, coded losslessly; raw macroblocks of the same picture as ballast** | Chosen |

A flat cell's residual is one DC coefficient, so CAVLC shrinks to nine codes. At QP 34 one step is exactly 8 levels
of luma, so nothing drifts. Deltas code differences: a decoder that misses a frame shows a wrong counter and bar
code, as it would show damage in a real stream. Raw macroblocks carry a one-bit grain, because otherwise
neighbouring packets would be identical and the checksum could not see them swapped.

ffmpeg (`-xerror -err_detect explode`) decoded 1,440 frames over all seven sizes, with 1 to 17 slices, and every
luma sample outside the truth's corner matched the mosaic, grain apart. Both of its Opus decoders took packets of every size up
to 1,000 bytes. The unit test pins two of those streams by hash, so that it needs no decoder.

Wrong at first: each frame's ballast was chosen from the previous frame's mosaic cost, which swings, so deltas meant
to be 12 kB ran from 2.3 to 19.4 kB. A running mean gives 5.4 to 16.9 kB. And thin layers overshot (by 27% at 90p,
63% at 270p) when asked for less than the counter and bar code cost. Each height now has a least frame size, and a layer
too thin for a size of its own shares the size of the one below.

## Where the truth goes

An SEI message is the proper place, but it is a NAL unit of its own, and so usually a packet of its own. Packets per
frame over 20 s, cut as Chromium cuts, for the same coded bytes (the second row was counted, not built):

| Truth in | 300 kbit/s, 30 fps | 600 kbit/s, 60 fps | 2 Mbit/s, 60 fps | 6 Mbit/s, 60 fps |
|---|---|---|---|---|
| The first macroblock's samples | 1.55 | 1.59 | 4.14 | 11.39 |
| An SEI | 1.92 | 2.10 | 5.10 | 12.32 |

Servers pay by the packet, so an SEI would have made the workload 8 to 32% heavier than a real encoder's. The truth
lies in the first macroblock, as a speck in the corner; only frames too small for a raw macroblock use an SEI. The reader
looks for a marker in the first 64 coded bytes and does not care which it is. Seven bits to a byte keep start-code escapes
out of it. A test that flips every bit of a frame found one that went unnoticed (the top bit of the checksum's last byte, hidden by an OR).

## Cost

One core of an AMD EPYC guest: coding and cutting a second of all twelve Tidewater layers takes 46 ms
(`BenchmarkTidewaterSecond`); verifying runs at 13 GB/s with no allocation (`BenchmarkRead`). The four senders,
encryption and sending included, used 0.29 of a core on a busy machine.

Periodic keyframes lie on a fixed grid. Real encoders restart the period at a requested keyframe, but then one storm
would leave all four senders in phase for good, which is not the mix that the figures are about.
