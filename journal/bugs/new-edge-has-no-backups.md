# An edge's viewers get no backups in its first half second

State: fixed

Found by: a campaign of faults on real processes

**How it showed.** The first stock viewer of a restarted edge got a goodbye at the next drain, in place of a hand-over.

**Cause.** An edge read the list of members every 0.5 s, and first when it was empty. It was ready sooner than the second reading. An answer that lists no backup can never gain one, and an empty edge is the one that doors prefer.

**Fix.** A stock client's offer that would get too few backups has the list read at once, and waits up to 140 ms for edges that have not been tried. Our own clients do not wait, since they can ask again.

**Test.** `migrate-from-a-new-edge` in `sim` failed 16 of 20 seeds without it.
