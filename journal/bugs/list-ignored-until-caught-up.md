# An edge that had not caught up ignored a revocation

Ids: state-3 of f187c207

State: fixed

Found by: a model tester (state)

**How it showed.** An edge restarted while it reached too few voters. `revoke` said "in force at every node", and the holder went on watching there.

**Cause.** The edge stored the entry and answered. But it ignored its whole list until it had caught up, because that list may have holders who were let back in.

**Rejected.** Obeying only the entries that have come since the start would let the holder in again after one more restart.

**Fix.** A node serves nobody on its list. Until it has caught up it says `unavailable` to them, and not `revoked`. It answers a change only once the sessions have ended.

**Cost.** Such an edge turns away a holder whose undo it has missed, and ends a session of that holder which migrates to it.

**Test.** `TestAnEdgeThatHasNotCaughtUpServesNobodyOnItsList` in `node`.
