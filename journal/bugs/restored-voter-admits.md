# An only voter trusted its restored disk

Ids: leads-12 of f187c207

State: fixed

Found by: a model tester (leads)

**How it showed.** The only voter was started from a backup, and accepted a revoked token for up to 0.8 s.

**Cause.** It waited for the running nodes to call only if it had found no file.

**Rejected.** A node that has always been alone could skip the wait. But only its file could say so, and that may be the old one.

**Fix.** Every voter waits at its start, unless a majority has caught up. Meanwhile it reads each caller whose list differs, and goes on waiting until it has.

**Cost.** An only voter, or a whole fleet, accepts tokens 3 s later after every start.

**Test.** The schedule `revocations-only-voter-restored` in `sim`.
