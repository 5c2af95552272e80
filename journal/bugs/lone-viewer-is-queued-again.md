# A viewer who came back at its turn was told "queued" again, with nobody ahead

State: fixed
Found by: the simulation, in seed 63 of `medley`

**Cause.** A crowd had just vanished. The door's credit at the one edge with room was paused for another 0.3 s, and the door waits only about 0.25 s for credit.

**Fix.** A viewer who has waited for its turn, and is alone in the line, is kept there if the credit comes before its deadline.

**What remains.** The door took the other two edges to be full, at 63% of their stated links. The likely cause is room that was booked for joins when they last replied. That was not traced.
A second look makes that cause unlikely, since an edge's load does not count its bookings. In that seed both edges still seated about 30 viewers who had vanished in the same instant, and such seats are [freed after 1.2 s](../../docs/start/promises.md#overload).
