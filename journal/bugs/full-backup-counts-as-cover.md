# A full backup counts as cover

State: open

Found by: a model tester of the fleet's state

The find is state-11 of f187c207. `status` said 100%, and 4 of 16 viewers migrated.

**Cause.** `leases.upkeep` ignores the backup's room.

No fix has been tried. `TestKnownIssues/a-full-backup-counts-as-cover` is expected to fail.
