# Equal packets: re-cut at the origin, pad at the edge

**Problem.** A segmented send takes datagrams of one size; only the last may be shorter. A send costs about ten times a
further packet in it, so the sizes within a frame decide what a viewer costs. Chromium cuts a unit into pieces that
differ by a byte, the larger ones last, which ends a run. ffmpeg sends full packets and then a short tail for each slice.

**Options.** Pad packets up to the frame's largest (RTP allows 255 bytes), cut each NAL unit again into equal pieces, or both.

**Measured** with the comparison in commit `0c6ffe9`, removed in the next. Frames are 10 s of x264 on a noisy test
picture, cut by a model of each sender's rule; runs are counted, not sent. Each cell is sends per frame, then bytes on
the wire per coded byte.

| Stream | Chromium as sent | padded | ffmpeg as sent | padded | Re-cut | Re-cut and padded |
|---|---|---|---|---|---|---|
| 6 Mbit/s, 60 fps | 1.92, 1.058 | 1.03, 1.058 | 1.03, 1.059 | 1.03, 1.059 | 1.03, 1.060 | 1.03, 1.060 |
| 1.5 Mbit/s, 30 fps | 1.85, 1.060 | 1.03, 1.060 | 1.03, 1.060 | 1.03, 1.060 | 1.03, 1.061 | 1.03, 1.061 |
| 300 kbit/s, 30 fps | 1.31, 1.080 | 1.02, 1.080 | 1.02, 1.080 | 1.02, 1.080 | 1.02, 1.080 | 1.02, 1.080 |
| 6 Mbit/s, 4 slices | 5.11, 1.066 | 2.32, 1.104 | 3.64, 1.066 | 3.21, 1.071 | 3.45, 1.065 | **2.00**, 1.104 |
| 1.5 Mbit/s, 4 slices | 4.50, 1.072 | 2.35, 1.116 | 3.66, 1.072 | 3.07, 1.086 | 3.51, 1.069 | **2.01**, 1.120 |

Re-cutting took 8 µs and 4 allocations for a 12 kB frame, once for the whole fleet.

**The wrong guess** was that re-cutting would win by itself. On one slice, padding does just as well; on four, re-cutting
alone saves next to nothing over ffmpeg's own packets, since every slice gets a piece size of its own.

**Chosen: both.** Only the two together bring ffmpeg's sliced frames from 3.6 sends to 2, and its low-latency tuning slices
by default. Re-cutting is needed in any case: both senders' payloads (1,172 and 1,178 bytes) are over the 1,154 that fit a
1,200-byte packet with our headers, and padding cannot shrink a packet.

**Remains.** Sliced frames still cost twice the sends. One piece size for all of a frame's slices might close that, at the
price of more packets; it was not tried.
