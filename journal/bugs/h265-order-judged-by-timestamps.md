# H.265 with B-frames and no composition times passes out of order

Ids: reports-7 of 46529776
State: fixed
Found by: a model tester, who tried the triggers of bugs that have been reported of other software

**How it showed.** Of 599 decoded pictures, 389 were stamped earlier than the one before.

**Cause.** Gateways and origins knew of reordering only by timestamps that went back.

**Fix.** They read each picture's order count. A gateway then converts the feed, and an origin drops it and says why.

**The same mistake elsewhere.** The pictures before the first B-frame have gone on air by then, and the last of them belongs after it. Without composition times the conversion showed that one again, also in H.264: a recording began 0, 4, 1, 2, 3, 4. It now begins past the longest run of B-frames.

**Cost.** Such a feed loses up to 17 pictures as its conversion begins.

**Tests.** `TestAConversionForBFramesBeginsAfterEveryPictureThatHasPassed`, `TestPicturesOutOfOrderAreFoundWhateverTheirTimestamps` and `TestALossIsNotTakenForPicturesOutOfOrder`.
