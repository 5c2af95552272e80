# Some viewers of an edge whose calls are cut ask again

State: open

Found by: `faults/door-cut-off`

**How it showed.** An edge that has its feed but cannot call its backups must give its sessions up. About 1,000 migrated, and 23 moves were counted as needless. As many viewers had made a new offer in the first three cuts. No promise broke.

**Cause.** A later run had 2 needless moves. Both viewers were in their handshake as a cut began, so no backup got their keys. They asked again after 0.8 s, and had connected 0.3 s later.
Viewers who had joined in the second before a cut also sent an offer, just before their migration. The first run's 23 were not traced.

**Test.** `TestKnownIssues/cut-calls-make-viewers-ask-again`.
