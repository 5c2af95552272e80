# A paused edge's viewers lose more audio than a dead one's

Ids: N10 of f187c207

State: open

Found by: `faults/edge-migrate`

**How it showed.** Audio stopped for 766 ms and video for 1,122 ms, where the scenario allows 500 and 1,000. No promise broke.

**Cause.** Backups wait 800 ms for an edge whose machine still accepts connections, so that a short stall starts no migration.

**Test.** `TestKnownIssues/a-paused-edge-costs-more-audio`.
