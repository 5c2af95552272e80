# One viewer who still reached an edge kept all its stock viewers from migrating

Ids: book4-4

State: fixed
Found by: a model tester who checked its record of clients against the promises

**How it showed.** An edge lost UDP to its viewers while one watched over TCP, or lost its route to all but one. Twelve of 12 stock viewers were dark for good, and doors sent 18 of 30 newcomers to that edge.

**Cause.** An edge handed an unreached viewer over, and made itself the last choice, only if it heard no viewer at all.

**Fix.** A stock viewer who has acknowledged nothing for 2 s, and answers no check, is proposed to its backups whatever the others do. It migrates if it answers one of them, and its own edge still hears nothing 0.3 s later.
Handshakes that reach a backup but not the edge have a count of their own, which only a handshake on UDP clears. Five in a row make the edge the last choice, and raise the warning.

**Cost.** A stock viewer who has vanished is sent five checks a second by its edge, and a few by its backups, until its session ends.

**A try that fell short.** At first only aborted handshakes were counted. If the cut was only from the edge to the viewers, their checks still arrived, so none was aborted: 48 to 59 of 60 simulated newcomers had neither video nor an alert.
Now a handshake counts once its client has ignored the edge's checks, and so does each unreached viewer whom a backup takes. After one such viewer, or five such handshakes, they are aborted. A stock client whose handshake takes over 1.5 s is therefore sent checks at a healthy edge too.

**A deadline for each handshake.** That count left two holes. The first four newcomers looked like slow ones, and each newcomer who connected cleared the count, so 6 to 17 of 48 had neither video nor an alert.
But a handshake carries its own evidence: a client sends no DTLS until it has heard the edge. One that a backup has heard for 2 s, and that has sent no DTLS and answered no check, is now aborted whatever the others do.
One that has heard the edge before has 4 s from its last answer, since it is more likely on a slow link; before, it had no deadline. The count only shortens that to 2 s, and still steers doors and raises the warning.
That also aborted clients whose own link was slow or out, [which has been mended](own-outage-aborts-a-handshake.md).
`only-newcomers-cannot-hear-the-edge` and `half-the-newcomers-cannot-hear-the-edge` were the expected failures. The second allowed five unserved newcomers, and now allows none.

**Test.** `migrate-from-an-edge-that-few-reach` in `internal/sim` failed 10 of 10 seeds without the fix, and passes 20 with it. `migrate-no-bad-viewer` shows that a viewer's own outage still moves nobody.
`migrate-from-an-edge-that-few-hear` has the cut in one direction. In `viewers-own-outages-blame-no-edge`, 19 of an edge's 20 viewers vanish or lose their links for 2 to 5 s: nobody migrates, the edge still gets newcomers, and no warning is left.

**Review.** A model reviewer who did not write the change read the change to `newcomersMeetAnUnreachedEdge`. Its check of the warning only moved into a helper.

**Review.** A model reviewer who did not write the change read the two former expected failures. They have the same faults, and now allow no unserved newcomer.
