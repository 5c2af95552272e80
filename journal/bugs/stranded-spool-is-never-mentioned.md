# A spool of an earlier bucket was never mentioned again

State: fixed
Found by: a model tester, on real processes (vault-12)

**How it showed.** `--record` named a wrong bucket, and was corrected with a restart. 35 s stayed in the old spool, `recording.ready` counted no hole, nothing alerted, and `drain` exited with 0.

**Cause.** A spool is named for its bucket, and nothing looked at the others.

**Fix.** A packager reports every other spool that has segments, as a warning with the remedy, in the alert's metric, and as work that holds a drain up. A new spool answers for that time, so its recording lists the hole. The segments are not sent by themselves, since they were meant for another bucket, which may be another customer's.

**Cost.** The operator must copy or delete such a spool before a drain ends.

**Test.** `TestAStrandedSpoolIsReportedAndHoldsUpADrainUntilItIsEmptied`.
