# A frame that its sender cut short went out as whole

Ids: field-1

State: fixed

Found by: a model tester (field)

**How it showed.** Chromium on a 1 Mbit/s uplink empties its pacer for a keyframe, and numbers packets behind the pacer. Viewers got 4 or 5 truncated frames in 45 s, with no loss.

**Cause.** A new timestamp ended the frame in hand, whether or not it had had its marker.

**Fix.** `finish` in `media/assemble` is the only way out for a frame. It drops one that lacks its marker, and breaks the chain: for VP8, and for H.264 once the
sender has set a marker. Three frames in a row without one show that an H.264 sender has stopped setting them. With Chromium the script now counts 0 truncated frames, for both codecs.

Markers say nothing if a sender marks every slice or none, or in a session's first picture. No header says where a slice ends either. So `codec/h264/slicedata` reads through such a picture's last slice,
in CAVLC or CABAC, and counts its macroblocks. The picture is dropped if the slice reads cleanly up to its stop bit and ends short. A slice that does not read cleanly is carried as before.

The reader was run on 49 streams from OpenH264's test set, which include conformance streams, and on 8 from x264 and OpenH264. It found the end of every I and P slice where the next slice begins,
but for four in a stream that is damaged on purpose.

**Tries that failed.** Comparing a picture's slice boundaries with earlier ones was dropped on paper: encoders that cut slices by size change them with every picture.
Reading every picture of one slice was built and measured: 124 ms for a second of 1080p60 CABAC at 7 Mbit/s, and 233 ms for 9 Mbit. One sender at the limit of 50 Mbit/s would have filled its shard, and most encoders write one slice.

**What remained after that.** A CABAC slice over 1,500 bytes is not read if it is marked, a delta follows it, and the sender is not yet known to mark single slices. To get a damaged picture through, a sender must mark every slice,
go from one slice to several, cut that very picture with no gap in its numbers, and make no keyframe next. Reading off the shard would close that. B slices, interlaced pictures, slice groups and other pixel formats are not read.

Looked at again for a way to skip or hold back. Nothing marks that picture out: it is one marked slice with a delta behind it, as is every picture of most CABAC encoders. So each way costs them all.
Reading it takes 2% of the shard's core for each Mbit/s. Holding it until the next picture has shown whether it has several slices adds a second frame's time to their delay, and still fails if only the cut picture had several.
Dropping what cannot be read darkens every stream with B slices. Reading on other cores closed it in the end: [proving pictures whole](../proving-pictures-whole.md).

**Tests.** `TestAFrameThatTheSenderCutShortIsDropped` and `TestJustThePicturesThatAreWholeAndChainedLeave` in `internal/origin`; `TestAPictureIsWholeJustIfItHasEverySlice` in `codec/h264`.
