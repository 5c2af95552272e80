# A burst of joins was placed unevenly

Ids: K20

State: fixed

Found by: simulation.md

**How it showed.** 24 viewers were placed 12, 8 and 4 on three equal edges, and some stayed on low layers. Or an edge that had not measured its path got a whole crowd, 231 on a path for 64.

**Cause.** An edge advertised its estimate of its room as its seats. With few viewers that falls from 900 to about 13 within a second, so a door compared a fresh estimate with a stale one.

**Fix.** An edge advertises its estimate only once three quarters of it are taken, or it has lowered someone. The second case is bounded by [the rule for unmeasured paths](collapse.md).

**Cost.** Edges of unequal speed and equal `--seats` fill alike until the slower is three quarters full. `even-out` failed 4 seeds of 600, for 2 before.

**Test.** The schedule `calm`. Its seed 136 failed without the fix, and none of 600 with it. That seed does not show the fault on every build, so `TestAnEdgeWithRoomToSpareAdvertisesItsSeats` holds the rule.
