# The loss of a zone with most of the voters was called survived

Ids: rehearsal-2 (its last part)

State: fixed

Found by: a model tester (a rehearsal)

**How it showed.** `status` said "survived" of a zone without which nobody could be revoked, and `check` was silent.

**Cause.** The forecast looked only at origins and at room for viewers.

**Fix.** Nodes report their voters' names. A loss that leaves no majority of them running has `loses_majority`, `status` says so, and `check` warns. I first made it an `obstacle`, and the zones' schedules rightly failed: that field is about viewers, who do play on.

**Cost.** A fleet of two zones now always has one such zone, which is true.

**Test.** `TestTheLossOfAZoneIsNotSurvivedIfItLeavesNoMajorityOfVoters` in `ops/status`.
