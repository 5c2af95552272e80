# A brief split ends the stock sessions that have just migrated

Ids: fifth-1 and fifth-2, of 7c3d1276
State: fixed
Found by: a model tester that checked a record of clients' requests

**How it showed.** A fleet of three origins, three relays and four edges was halved for 0.6 s. Up to 9 of 24 stock viewers never had video again, although they reached every edge.
That was a regression: f187c207 had panels of four, whose ties the owners won. A stall of 0.4 s during a drain or a takeover also lost one or two viewers, in 9 of 23 runs.

**Cause.** A panel holds five of the six arbiters, so edges on both sides won pacts. An heir then put the session into its own pact with the remaining backup, whose term had run out and which it was about to lose.
It left the session to that backup, which had never had a lease for it. Before that, its wait for the lease counted from time zero, so it could refuse the viewer in its first tick.

**Fix.** A migrated session enters no pact whose term has run out. A wait counts from the session's first tick at the earliest.

**A try that failed.** The second change alone did not help: the tester's script still lost 17 viewers in 3 of 5 splits.

**Cost.** Such a session has no backup until that pact is renewed or replaced.

**Test.** The schedule `migrate-across-a-brief-split`. Without the fix at least 14 of 60 seeds fail, and with it none of 120. The tester's two scripts lose nobody now, in 5 and 6 rounds. `hand-over-through-a-stall` fails 3 of 30 seeds without the fix, and none with it.
