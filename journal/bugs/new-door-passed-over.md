# A revocation passed over a door that had just started

Ids: leads-11 of f187c207

State: fixed

Found by: a model tester (leads)

**How it showed.** A door was stopped and started. `revoke` did not name it, and it accepted the token for up to a second more.

**Cause.** The door had caught up before gossip told the others that it was back.

**Fix.** A voter notes each node that begins to read its list, and names those in its reply to a change. The command then calls them too. A node accepts tokens only after it has read a majority, so one of the voters that confirm a change has either given it the entry or names it.

**Cost.** A second round of calls, if a voter names a node that was not called.

**Test.** The schedule `revocations-door-just-started` in `sim`.

**A fault in the first fix.** A voter that restarted took a drained node for a new one, so `revoke` named it for an hour after it had been stopped. A drained reader now says so. The schedule `revocations-drained-node`.
