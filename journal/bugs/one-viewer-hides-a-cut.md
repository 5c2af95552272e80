# One viewer who still reached an edge kept all its stock viewers from migrating

Ids: book4-4

State: fixed
Found by: a model tester who checked its record of clients against the promises

**How it showed.** An edge lost UDP to its viewers while one watched over TCP, or lost its route to all but one. Twelve of 12 stock viewers were dark for good, and doors sent 18 of 30 newcomers to that edge.

**Cause.** An edge handed an unreached viewer over, and made itself the last choice, only if it heard no viewer at all.

**Fix.** A stock viewer who has acknowledged nothing for 2 s, and answers no check, is proposed to its backups whatever the others do. It migrates if it answers one of them, and its own edge still hears nothing 0.3 s later.
Handshakes that reach a backup but not the edge have a count of their own, which only a handshake on UDP clears. Five in a row make the edge the last choice, and raise the warning.

**Cost.** A stock viewer who has vanished is sent five checks a second by its edge, and a few by its backups, until its session ends.

**The limit that remains.** If the cut is only from the edge to those viewers, their checks still arrive. Newcomers then wait for their own timeout, and are not counted against the edge. That is from the code.

**Test.** `migrate-from-an-edge-that-few-reach` in `internal/sim` failed 10 of 10 seeds without the fix, and passes 20 with it. `migrate-no-bad-viewer` shows that a viewer's own outage still moves nobody.
