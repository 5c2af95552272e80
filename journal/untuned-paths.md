# Timing what had never been tuned

Each path was timed through the program that users run, on four cores of a busy Intel Xeon guest (model 207). These are single runs unless a range is given, so they show only large gaps.

## Gateway, origin and packager

ffmpeg sent clips by RTMP in real time, to a gateway in front of one origin and one recording packager. Small is 360p30 at 500 kbit/s, eight feeds at once. Large is 1080p60 at 8 Mbit/s, four at once.
The figures are per cent of a core for each feed, under `perf`, and include a share of an idle node's 2 to 3%.

| | Gateway | Origin | Packager |
|---|---|---|---|
| H.264: small; large | 3.9; **25.5** | 2.4; 4.5 | 2.4; 4.1 |
| H.265 | 1.8; 5.5 | 1.9; 5.4 | 1.7; 4.3 |
| AV1 | 2.2; 3.9 | 2.4; 4.3 | 2.1; 3.3 |

Each feed's audio also took 3 to 4% in the gateway's ffmpeg, and as much in the packager's. The new codecs have no gap: their profiles are flat, and led by wake-ups. H.264's cost is that of [proving pictures whole](proving-pictures-whole.md), which was known.

## `status`

With real fleets of 7 and 64 nodes it took 20 and 40 to 60 ms. For 1,000 nodes with 2,000 streams the reports were made up: summing and encoding them took 87 ms, and the command 0.1 s for the 2.6 MB, or 0.2 s with `--all`. The thousand calls were not timed. Nothing was changed.

## Export

The recording had three hours of one layer and Opus, 2 GB in 10,800 files, in memory. `cat` of those files took 1.7 s. One of a minute is exported in 0.14 s.

| | Seconds | Memory |
|---|---|---|
| Before | 8.8 to 16.1 | 60 MB |
| Sixteen segments at once, written in order | 4.5 to 4.8 | 100 MB |
| That, with `GOGC=400` | 2.9 | 200 MB |

The files' checksums were equal. Half of the time went to the MP4 library, which reads and writes boxes by reflection, and a quarter to collecting a small heap. Code of our own for the boxes would gain more on one core, but would be a second parser. The command sets 300, to bound the memory for larger segments.

## A replay's playlist: the worst gap

We expected a few milliseconds. For three hours, each request took 60 ms on the busy machine and gave 637 kB. A player of a replay that still grows reloads two of those every 4 s, which is **2.5 Mbit/s of playlists for each viewer**, and a core for about 35 of them.

| Change | Its own gain |
|---|---|
| Keep the text until the recording changes | A repeated request takes 2 ms |
| Delta updates (RFC 8216bis, 6.2.5.1) | A reload has 2.5 kB, however long the recording is |
| Work out once how far a recording is final | A clip of one minute with `to=` takes 2 ms, where it took 21 to 31 |
| gzip, which came for another reason | 133 kB, for players without delta updates |

Our player's hls.js, in Chromium, played 110 s at the growing end of that recording through two changes of sender, on delta updates alone and without a stall. Safari and ExoPlayer were not tried.

A growing replay is still listed anew after each stored segment, once for each rendition that is asked for. The first request after a start reads the journals, in 0.15 to 0.5 s.
