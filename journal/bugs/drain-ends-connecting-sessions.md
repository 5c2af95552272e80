# A drain ends the sessions of stock clients that are still connecting

State: fixed

Found by: a campaign of faults on real processes

**How it showed.** Up to 15 of 24 stock clients that were joining an edge as its drain began connected, and got a goodbye at once.

**Cause.** Only a connected session can be handed over. A drain waited for that only if a backup had already reported the viewer's address. Otherwise it dismissed the backups.

**Fix.** A session's first 1.5 s count as if that report had come, as they already did in choosing the backup (`lineup.mayReach`).

**Test.** `edge-drains-in-a-handshake` in `sim` failed all its 12 seeds without it.
