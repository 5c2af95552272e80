# No backup covers the sessions of a zone that is lost whole

State: open

Found by: `faults/far-zones`

**How it showed.** The scenario keeps all seven promises, since its clients ask again. But it misses the threshold of 99% for sessions that a surviving backup covers, with 0%. A client that never asks again gets no more video.

**Cause.** An edge prefers backups in its own zone, and takes none that is over 120 ms away, because it must renew a lease of 300 ms with each.

**What might help.** A lease that grows with the round trip, for a second backup in another zone. That was not tried. The scenario's threshold was left as it is.

**Test.** `TestKnownIssues/a-lost-zone-is-not-covered`.
