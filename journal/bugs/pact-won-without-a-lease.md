# A backup wins a pact, and nobody serves the session

State: fixed

Found by: the schedule `congested-unevenly`, in 8 of 200 seeds, and the lab's `scale/breadth`, where 69 stock players of a healthy edge stayed dark.

**How it showed.** In the lab, a relay had died and every pact was replaced at once. One backup then won a new pact of 193 sessions, and took five over. We infer that the others' leases were still on their way.
In the simulation, the owner had asked to withdraw the session. The backup then left it to the owner because of the flag, or lost the succession to a backup that had had the withdrawal.

**Cause.** An owner that had lost a pact stopped all its sessions, since it could not know which ones the backup had taken.

**Fix.** For a session whose first lease or withdrawal was never granted, the owner ends the hold and waits for the reply (`owner/doubt.go`). A backup that still has the replica reports it spent, and the owner goes on.
That needs no new message, and 0.8.0 answers it alike. A backup now also gives back a session that it has won, as long as it has neither tried to seat it nor passed it on. One atomic choice decides between the two.

It is safe for the reason that any spent hold is: the backup has sent nothing and never will, and the session's other backup still needs its own pact. The exhaustive check has spent holds, but not this order of events.

Pacts with the long term are also replaced over 5 s when their panel has lost a node, so the burst is gone. That was not measured by itself.

**Figures.** `congested-unevenly` failed 3 of 96 fresh seeds before, and none of the same 96 after.

**Cost.** Such a session stays at its old edge for one more call, or 5 s at most. A busy edge's last pact keeps a worn panel for up to 5 s longer.

**Tests.** `congested-unevenly`, and `TestAWonSessionIsUsedOrGivenBackButNeverBoth`.
