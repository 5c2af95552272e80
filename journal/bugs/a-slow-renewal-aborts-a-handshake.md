# A slow renewal made a sound edge abort a handshake

State: fixed

Found by: seed 3 of `leases-add-to-late-calls`

**How it shows.** A crowd keeps every edge's core full. A stock client's handshake is aborted although nothing has failed, and it never asks again.

**Cause.** The edge holds that handshake until its backups have the keys. After 1.5 s it [finishes it anyway](edge-dies-in-a-handshake.md) if it has its leases and its feed, and each pact has been renewed in the last 0.75 s.
That was counted from when the renewal was sent. A connection has one call at a time, so the latest granted renewal can be two calls old, and calls of 0.4 s were enough to miss it.
In this seed the first backup lost its pact 0.85 s into the hold. At the deadline the second's latest renewal had been sent 0.85 s before, its grant had come 0.52 s before, and the lease had 0.18 s left.
The rule is older than the changes for speed after which this seed met it.

**Fix.** The 0.75 s count from when the grant came. A term still counts from when its renewal was sent, and no message has changed.

**Cost.** An edge that is cut from its backups, and keeps its feed, could already finish such a handshake for up to 0.75 s after the cut. That bound stays, but slow calls no longer shorten it.

**What is left.** From the code, a sound edge still aborts the handshake if a lease has run out at the deadline, or if a pact has had no grant for 0.75 s or none yet.

**Tests.** `TestASlowRenewalCountsFromWhenItsGrantCame`, and `TestKnownIssuesHideNoOtherFailure/leases-add-to-late-calls`.
