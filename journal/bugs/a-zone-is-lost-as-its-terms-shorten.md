# A zone that is lost as its terms shorten takes its stock players along

State: partly fixed

Found by: seed 1 of the schedule `outlive-zones`

**How it shows.** Four stock players had no backup when their zone was lost, and stayed dark.

**Cause.** A minute after the last sign of risk, their edge ended all its pacts at once, to open them again with [the short term](../term-follows-the-risk.md).
The zone was lost 40 ms later. The backups had released the old pacts, and had yet to hear of the new ones. The defect is as old as the long term.

**The fix.** A pact that covers the loss of the zone now drops its margin in place. The owner keeps to the short term at once, and the backup honours each term that it has granted.
An older backup does not confirm the change, and its pact is replaced as before. The seed passes with its faults at the same instants.

**The cost.** A succession that was packed earlier still names the old margin. So if a session's two backups have different terms, the second may leave the succession to the first for 0.7 s too long or too short.

**What is left.** A pact is still replaced to lengthen its term or to change its arbiters, which leaves the same gap of a few round trips. No expected failure covers that yet.
The exhaustive check does not shorten a term.

**Tests.** That seed, and `TestShortenedTerm`.
