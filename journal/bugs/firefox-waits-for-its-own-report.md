# Firefox's second migration to another zone waited for its own report

State: partly fixed

Found by: `TestStockClientsPlayOnThroughAPauseAndAKill`, in which Firefox had no audio for 1.09 s, against a limit of 1 s

**Cause.** A backup in another zone sends at once only if it has found the viewer's flag down. Otherwise it [waits for a receiver report](an-appeal-repeats-a-backups-frames.md).
Firefox's flag stays up after its first migration, and it reports about once a second. A capture showed the first media 7 and 21 ms after that report.

**Fix.** An owner withdraws a session's leases before it looks at the flag, and appeals 1 s later at the earliest. A connection has one call at a time. So if the last renewal had room and did not withdraw the session,
the owner had prepared no appeal when the renewal before it was answered. That time now stands in for the reading of the flag. It is taken on the backup's clock, and a queue only makes it safer.

| Gap in the audio when the second edge is killed, on busy cores | Firefox | Pion beside it |
|---|---|---|
| Before, 8 runs | 332 to 1,011 ms, median 706 | 259 to 353 ms |
| After, 9 runs | 256 to 345 ms, median 316 | 258 to 336 ms |

**What is left.** It is used only once the owner's connection has closed. When such a session's edge is paused or cut off, or its machine is lost, Firefox still waits up to 1.5 s longer.
The argument seems to hold there too, but that owner can still appeal, and no simulated client has a flag that stays up. So there is no expected failure either.

**Tests.** That one, and `TestOnlyADeadOwnersWholeRenewalShowsThatItHadPreparedNoAppeal`.
