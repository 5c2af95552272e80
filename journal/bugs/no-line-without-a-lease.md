# A session that ends while its lease has lapsed has no line

State: fixed

Found by: a model tester of the record of requests (trace-7 of 872eb005)

**How it showed.** Ten viewers left while their edge was paused for 0.5 s. None got a line in any session log, and their URLs answered 503 for over 15 s.

**Cause.** The edge took every session that ended without a lease for one that had migrated. When the lease was then renewed, no backup took it over either.

**Fix.** The edge withdraws such a session from its pacts. If the backups grant that, or the edge wins the pacts, it writes the line and dismisses them. Otherwise the backup that has the session does.

**Cost.** The line waits for the verdict. It is still missing if a backup grants the withdrawal, its reply is lost, and it then wins the pact.

**Test.** The schedule `lines-without-a-lease`.
