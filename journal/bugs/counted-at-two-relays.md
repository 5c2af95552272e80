# An edge that changed its relay was counted twice, and spread its stream

State: fixed

Found by: `tournament-packs` on fresh seeds

**How it showed.** A stream whose audience fits one edge reached five or six after an edge's death, in 3 of 60 seeds. CI's four seeds passed by their draw.

**Cause.** The death left the relays uneven, so some edges changed theirs. The old relay's sum stayed at the origin for 300 ms beside the new one's. Doors kept that peak for 2 s, and gave the audience a second group of edges.

**A wrong guess.** We first took it for the dead edge's last count beside those of its backups, and left movers uncounted for a second. A schedule that was meant to provoke that failed as often with the change as without. Printing each relay's part of the sum showed the cause at once.

**Fix.** A node tells one relay at a time of its audiences, and the next only 600 ms after the last. `tournament-packs` then passed 100 seeds of 100.

**Cost.** A door hears 0.6 s later of a surge at an edge that has just changed its relay.

**Test.** `TestAnEdgeThatChangesItsRelayIsCountedOnce` in `internal/sim/treesim`.
