# An edge counts its room in average viewers

State: fixed

Found by: a model tester of crowds (crowd-1, crowd-2, crowd-3)

**How it shows.** Each case had an edge with `--max-mbit 100`, and streams of very different bitrates.

- The stream of the 16 newest viewers rose from 1 to 6 Mbit/s. The edge also ended 65 to 111 sessions of its 300 older viewers of 64 kbit/s, and gave their room to the newest.
- A backup sent 70 Mbit/s to 12 viewers. It ended 36 to 40 of a dead edge's 150 sessions, which took 7 Mbit/s together.
- An edge with two viewers of 26 Mbit/s said `full` to viewers of 48 kbit/s.

**Cause.** `totals.room` in `internal/edge/overload` priced every viewer at the mean of those who are seated. Admission, takeovers and shedding all took their number from it.

**Fix.** `overload.Room` is now a load, and `Room.For` turns it into seats for a viewer of a given rate. The roster keeps the sum of its viewers' rates, so those who come between two samples count at their own price too.

- Admission, takeovers, late handshakes and the reserve all ask with the viewer's own lowest layers.
- A backup states its room in sessions like those that it backs up.
- Shedding goes from the newest until their own layers cover the excess, and then spares those who fit again.
- An edge's replies say what rate it has left, and what the offer needs. A door remembers the need for each subject, asks only the edges where that fits, and shares `full` among subjects only if seats are the limit.

**Not chosen.** The tree's hints could show room whenever the thinnest viewer would fit. But a listener fits nearly every full edge, so doors would ask every edge for each offer of a crowd.

**Limits.** For the processor, a viewer who costs more than the mean is admitted if a mean one fits, since that price is a fit to the present viewers and could shut an idle edge.
An edge without room for a mean viewer fetches a stream whose rate it does not know only if 2% of its load is left.

**Cost.** An edge's reply to a door has six more numbers.

**Test.** The schedules `thin-beside-thick`, `newest-grow-thick`, `thin-migrate-to-thick` and `thick-crowd-is-refused` in `internal/sim`, `TestViewersAreShedUntilTheirOwnLayersCoverTheExcess`,
and `TestAThinViewerFindsTheRoomThatACrowdOfThickOnesCannotUse`. In the tester's cases, 7 of the newest and none of the oldest were ended, all 150 sessions resumed, and nobody heard `full`.

**Review.** A model reviewer who did not write the change accepted the real path in `thin-beside-thick` and `newest-grow-thick`: without it the judge saw no bits, and took every `full` for false. Their own checks are unchanged.
The first one's workload is easier, since its thick viewers now come 4 s apart. It no longer shows that the second hears `busy` if they come together.
The test of the order of shedding is as strict in `overload`. The pauses in `TestADoorWithoutCreditRepeatsOnlyARefusalThatHoldsForTheOffer` only bring about the state that it checks.
