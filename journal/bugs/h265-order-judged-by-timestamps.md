# H.265 with B-frames and no composition times passes out of order

Ids: reports-7 of 46529776
State: fixed
Found by: a model tester, who tried the triggers of bugs that have been reported of other software

**How it showed.** Of 599 decoded pictures, 389 were stamped earlier than the one before.

**Cause.** Gateways and origins knew of reordering only by timestamps that went back.

**Fix.** They read each picture's order count. A gateway then converts the feed, and an origin drops it and says why.

**Cost.** None measured. The pictures before the first B-frame still go on air, as in H.264.

**Tests.** `TestPicturesOutOfOrderAreFoundWhateverTheirTimestamps` and `TestALossIsNotTakenForPicturesOutOfOrder`.
