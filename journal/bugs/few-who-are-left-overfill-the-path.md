# The few viewers that a narrowing has left overfill the path

Ids: final-4 of f77a69b1

State: fixed

Found by: a model tester of recent fixes

**How it showed.** [A narrowing had shed viewers](short-queue-sheds-viewers-who-fit.md), and under 50 were left. They then froze for up to 17 s at a time, in 3 of 24 runs after d47b6fc4 and in none of 25 at bee984ae.
With 72 stock viewers on a path that fell to 7 Mbit/s, it showed in 3 runs of 4, and lasted to their end.

**Cause.** The limit was lifted, and all layers rose. Below `leastViewers` no limit was enforced again, and with 25 viewers or fewer no vote could pass.
Probably the lowest layers' small packets disprove the limit, since they are charged for more bits than they have. We did not test whether d47b6fc4 made that likelier.

**Fix.** The 50 viewers are there to show that a bottleneck is the edge's. While most viewers are left over from an audience that has shown it, 12 are enough (`path.quorum` in `edge/overload`).

**A try that failed.** With the limit enforced but the vote unchanged, a run that left 20 viewers still froze for 18 s.

**Measured.** In 8 runs at 6 Mbit/s, which left 9 to 35 viewers, the longest gap after the first 8 s was 2.7 s. A lifted limit still costs one overflow before it is found again, and that can shed more viewers.

**Cost.** If most of those few share a bad link of their own, the edge takes it for its path.

**Tests.** `TestTheFewWhoAreLeftGetALimitAgainAfterItWasLifted` and `TestAFewWhoCameAfterALimitedAudienceSetNoLimit` in `edge/overload`.
