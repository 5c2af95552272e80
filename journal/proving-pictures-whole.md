# A picture leaves the origin once it is proved whole

**Problem.** RTP numbers show that no packet is missing, but not that an H.264 picture has ended: some encoders set the marker on every slice. So a picture of one slice waited
for the next one, which added a frame to the delay. The origin then read its last slice, on the shard and within a budget, and passed whatever it had not read.
That [left a way](bugs/cut-frame.md) for a partial picture to reach viewers.

**Invariant.** `upTrack.release` is the only way from the assembler to the timeline. It passes an H.264 picture if its sender has said `markers=exact` and it has its marker,
or if its slices have been read and cover every macroblock. The one exception is a track whose slices are not H.264 at all.

## Options

| Option | Result |
|---|---|
| Read at the marker, on the shard | A prototype took the median delay from 23 to 8 ms. But CABAC exceeded the shard's budget, so more pictures would have passed unread |
| Learn that an encoder writes one slice, or marks only the last | Rejected. The first picture on which it changes its ways is the damaged one |
| Read only the last slice | Rejected. It misses an omitted middle slice. It would have saved three quarters of the cost for four slices |
| Drop B slices and interlaced pictures unless markers prove them | Rejected, since the manual says that they are carried. The reader learned them instead, with every chroma format and bit depth |
| A pool with one queue | Rejected on paper. One sender's backlog, or its keyframe, would stand before everyone's pictures |
| **A worker for each layer, with turns of 1 ms and one turn for each core** | Chosen. Readings of a track stay in order, and a greedy sender delays only itself. A picture that waits a second is dropped with its group |

A proof takes slices as their markers arrive, so an outage between two slices no longer costs the group. A whole picture that lacks its marker is now carried too.

## Results

`one-stream` with 10 viewers for 16 s, three runs of each commit in turn, on an idle AMD EPYC. The lab's slices are CAVLC.

| | Median delay | p99 | Longest |
|---|---|---|---|
| 0f49a61 | 22–23 ms | 28–29 ms | 29–33 ms |
| Reading (`marker: unstated`) | 6 ms | 12 ms | 12–15 ms |
| `markers=exact` | 6 ms | 11 ms | 11–13 ms |

So reading gains all the delay by itself, and `markers=exact` saves only processor time. Below, ffmpeg copies x264's 1080p60 (`veryfast`) to an origin on one core of a shared
machine, for 8 s each. Every run delivered 60 frames a second.

| Stream | The origin's core |
|---|---|
| 6 Mbit/s, `markers=exact` | 10% |
| CAVLC | 17% |
| CABAC; with sliced threads; interlaced | 24%; 25%; 25% |
| 40 Mbit/s of noisy CABAC | 80% |

`go test ./internal/media/codec/h264 -bench Proof -clips 'DIR/*'` gave 11 ns a bit for that CAVLC and 23 for the CABAC. The arithmetic decoder was rewritten without branches, in the
hope of halving that. On the small `testdata/cabac.h264`, three runs of each commit in turn took 17.9 to 24.4 ns a bit before, and 13.1 to 18.1 after. CAVLC took 6.3 to 7.4 before, and 6.8 to 10.1 after. A sender near the limit of 50 Mbit/s should say `markers=exact`.

## Checking the reader

A wrong reader now drops pictures, so it was run on 55 files of OpenH264's test set, which include conformance streams, and on about 430 clips from x264 and OpenH264. Those
cover both entropy codes, B slices, MBAFF, four chroma formats, 10 bits and several ways of slicing. Every picture was whole, and short without any one of its last three slices, except in one file that is damaged on purpose.
Field pictures (PAFF) are tested only with a handmade CAVLC stream, and SP slices and hardware encoders not at all.

- The first 168 clips all passed with a wrong entry in the table for 8x8 field blocks, because x264 had seldom chosen field coding. Sources with strong motion between the fields showed it.
- The randomized test of the origin found that, from a sender without markers, the rest of a picture that lacked its first slice was joined to the picture before, and passed. Spans now carry their picture's identity.

## Slices that are not H.264

Test senders put noise behind real headers, and end-to-end encryption looks the same. They go by markers, under the old rules. A track counts as legible once a keyframe and the
next picture have been read whole. An unreadable picture on a legible track is damaged, and is dropped. The third in a row ends that belief, so that a fault in the reader costs two groups and not the stream.
The price is that a slice which its own sender has corrupted passes if it is in a track's first two pictures, or is that third one.
