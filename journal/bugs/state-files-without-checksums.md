# One changed bit revoked somebody else at every node

Ids: leads-2 of f187c207

State: fixed

Found by: a model tester (leads)

**How it showed.** A bit changed in one edge's `revocations.json`. When it started, all doors refused another holder, or let a revoked one in.

**Cause.** The file only had to be JSON, and voters take entries from any node that has more.

**Fix.** State files have a SHA-256 of their content. It is a new field under the same format number, so each release opens the other's files. A node writes its list again soon after it starts, which gives an old file its checksum.

**Cost.** The files cannot be edited by hand. Damage to a file that an earlier release wrote cannot be seen.

**Test.** `TestNoChangedBitGivesAnotherValue` in `base/statefile`, and the schedule `revocations-confirmed` in `sim`.
