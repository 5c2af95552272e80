# A late layer held its viewers on the lowest

Ids: media-14, record-6

State: fixed

Found by: a model tester (media, record)

**How it showed.** With a top layer that left the sender 500 ms after the others, viewers on perfect links stayed on the lowest, 0.4 s late.

**Cause.** A frame waited 400 ms at most for the target to draw level, so each of its keyframes came behind the cursor. Nothing gave the target up.

**Fix.** The cache learns by how much each layer always trails, and frames wait that much longer. The wait does not count as the link's lateness. A layer that is over 0.8 s late, or cannot be reached
within that, is no choice for a step up, so the next best is taken.

**Cost.** A viewer who is rising to a late layer is as late as that layer from then on.

**Tests.** `TestALateLayerIsReachedWithoutAGap`, `TestALayerThatIsOutOfReachHoldsNobodyBack`.
