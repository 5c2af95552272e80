# Some viewers of an edge whose calls are cut ask again

State: open

Found by: `faults/door-cut-off`

**How it showed.** An edge that has its feed but cannot call its backups must give its sessions up. About 1,000 migrated, and 23 moves were counted as needless. As many viewers had made a new offer in the first three cuts. No promise broke.

**Cause.** Not traced. Most left in the second cut, which also took an edge that may have been their backup.

**Test.** Only the scenario, which CI does not run.
