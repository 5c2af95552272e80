# A zone that is lost as its terms shorten takes its stock players along

State: partly fixed

Found by: seed 1 of the schedule `outlive-zones`

**How it shows.** Four stock players had no backup when their zone was lost, and stayed dark.

**Cause.** A minute after the last sign of risk, their edge ended all its pacts at once, to open them again with [the short term](../term-follows-the-risk.md).
The zone was lost 40 ms later. The backups had released the old pacts, and had yet to hear of the new ones. The defect is as old as the long term.

**The fix.** A pact that covers the loss of the zone keeps its long term until it is replaced for another reason.

**A fix that was undone** (1b025d9a) shortened the term in place, and the seed passed with it too. But a term is to change only with a new pact, and the exhaustive check of the leases covers nothing else.

**The cost.** Once an edge has been at risk, a backup in another zone can go on waiting 0.7 s longer for it, and the other backup with it. That was not measured.

**What is left.** A pact is still replaced to lengthen its term or to change its arbiters, which leaves the same gap of a few round trips. No expected failure covers that yet.

**Test.** That seed.
