# After viewers' own loss, a backup on an unstated path refuses our clients

Ids: N18 of f187c207

State: partly fixed

In `scale/event` without `edge_rate`, an edge is paused 10 s after all viewers have lost 2% of their packets. In both runs on real machines, its backup refused all of our own clients as `queued: the edge's path is booked`:
543 of 866 sessions, and 982 of 1,504. They asked again, with gaps of up to 3.8 s. The same fault before the loss, or 18 s after it, migrated everyone. The path was loopback.

A migration may book only what an unstated path has been proved to carry, and the loss probably lowers that. With `--max-mbit` it did not happen, in two runs.

**Test.** `TestKnownIssues/an-unproven-path-refuses-migrations` gets the same refusal from a backup that has never carried so many viewers. Loss alone did not bring it about in the simulation, with 200 viewers at 5 and 10%.

Six simulated runs did not show it. They had 130 to 180 viewers on two edges, of whom three quarters lost 2 to 6% of their packets at random for 8 s. The real runs also had bursts of loss, keyframe requests and busy cores.

`scale/event-default-path` has the event's faults without `edge_rate`, on one machine. Its one run had 500 viewers on four cores, and passed with no viewer asking again. That is under a third of the sessions that the paused edge had in the smaller failed run, so it does not show that the bug is gone.

**A try that failed.** We let our own clients migrate beyond the proven room, at the pace of offers, if no limit was known and no recent burst had met a queue. The test's schedule went from 8 failing seeds of 8 to none.
But a narrow path with a queue of 20 ms can look the same. `collapse-kill-one` then broke P5 or P6 in 2 seeds of 2, and `narrow-backup` failed 1 of 8, where both had passed all.

**What helped.** They are taken at that pace only after they have waited 1 s for the path to prove itself, and only if it has no limit that is stated or found. The test's schedule then fails 3 seeds of 40, where the last 3 to 19 of 220 sessions run out of time. It now searches 150 seeds.
