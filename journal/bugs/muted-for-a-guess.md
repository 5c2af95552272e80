# A takeover muted a healthy sender for a whole group

Ids: record-15, media-4
State: fixed
Found by: a model tester (record, media)

**How it showed.** A higher priority that offers PLI and ignores it had groups of 8.3 s. Viewers were dark for 8.6 s while both sent.

**Cause.** The sender on air had to stop 250 ms before the other's keyframe, so that keyframe was predicted: from the beat, or from a request that nobody had tested.

**Fix.** Nothing is predicted. While a bid stands, the origin on air holds each frame back for long enough to hear of the bidder's keyframe in time, and stops only for one that has come. If the bid lapses, the held frames go out.
The learning of periods is gone. A bidder that ignores requests no longer keeps the sender on air from being asked.

**Cost.** From the bid to the keyframe, viewers are 310 ms further behind, plus the bidder's lag and both origins' round trips. The picture stands that long at the bid, and about 250 ms at the change.

**Test.** `TestNobodyIsMutedForAKeyframeThatHasNotCome` in `treesim`.
