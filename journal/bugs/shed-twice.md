# A slowed edge sheds twice for one overload

Ids: none

State: fixed

Found by: a test (`squeeze-processor`, seed 146 at dabbdca7)

**How it showed.** An edge with nine viewers lost three quarters of its processor. It shed five, and two more 0.6 s later. Four would have taken 80% of the core.

**Cause.** A late shard's prices overshoot, so only half of the viewers go at once. But lateness counted for a second after it was seen, which was long enough for another shedding at those prices.

**Fix.** For a group after such a shedding, only the samples that are themselves late count towards the next (`edge/overload/shed.go`). Of 500 seeds, one failed before and none after.

It came back in 3 of 600 seeds, since those who are left are late until they have worked off their backlog. So the next shedding now takes a second of late samples at least, where it took half of one. None of 450 seeds failed then.

**Cost.** An edge that is still too full, but late in only some samples, takes up to 2 s longer to shed again. One that is late in all of them takes 0.5 s longer.

**Tests.** `TestNoMoreAreShedForLatenessThatASheddingHasEnded` and `TestNoMoreAreShedWhileTheRestWorkOffTheirBacklog`.
