# A sender without markers was asked for a packet after each frame

Ids: media-19

State: fixed

Found by: a model tester (media)

**How it showed.** About 300 requests in 20 s on a link that lost nothing.

**Cause.** Any last packet without a marker was taken for an unfinished frame.

**Fix.** A tail is asked for only if the frame in hand lacks a marker that its sender would set. Probes after a frame no longer count either.

**Cost.** One request at the first frame, before the sender's ways are known.

**Test.** `TestNothingIsAskedForOnALinkThatLosesNothing` in `internal/origin`.
