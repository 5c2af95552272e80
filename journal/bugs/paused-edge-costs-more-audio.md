# A paused edge's viewers lose more audio than a dead one's

Ids: N10 of f187c207

State: open

Found by: `faults/edge-migrate`

**How it showed.** Audio stopped for 766 ms and video for 1,122 ms, where the scenario allows 500 and 1,000. No promise broke.

**Cause.** Backups wait 800 ms for an edge whose machine still accepts connections, so that a short stall starts no migration.

**Test.** `TestKnownIssues/a-paused-edge-costs-more-audio`.

**Why it has no fix.** `faults/edge-short-pause` stops an edge for 500 ms, and allows 10% of its viewers to move, migrations included. `faults/edge-migrate` stops one for 4 s, and allows a gap of 500 ms in the audio.
Until the shorter pause ends, the two look alike to every other node, and by then the second scenario needs the backup to be sending. So one of the two thresholds must give way, and we have changed neither.
