# A node that has not met the fleet calls its answers whole

State: fixed

Found by: three model testers, on real processes (tickets-1, tickets-12, ledger-2, ledger-3, vault-4)

**How it showed.** After a restart of the whole fleet, or of one node beyond a cut, `/usage` read zero with an empty `unreached`, so a bill by the manual's rule was negative. Lists were empty, orders did not exist, and ending a session that played on got 404.

**Cause.** Each caller took `unreached` to be the members that gossip listed, less those that answered. A node that has met nobody lists nobody.

**Fix.** `peers.Gather` now says who is unreached, for every answer of the API that has that field or can be a 404 for the whole fleet. It adds three kinds of node to the silent members:

- those that it met during the call;
- those on the voters' stored roll that gossip does not list. The roll now has roles, which a voter takes from gossip, so callers send nothing new. A node whose roles are unknown, as on the roll of 0.8.0, counts for every role;
- the voters that it lacks, if it has not joined, or has never read the rolls of a majority.

A reading and an order are also saved at the live voters, and read from them. A node that has not saved a reading is named. A packager that has not met the fleet no longer takes "no origin has a receiver" as settled.

**Options that were not taken.** These were reasoned through, and not measured.

- *Flag only a node that has not joined.* That fails when most voters return before the origins.
- *The roll alone.* A fleet that is stopped by drains has nobody on its roll. Voters that return first would answer for it, which is why they keep a copy.
- *A week for every role.* An autoscaled edge that crashes never returns under its name, and `/zones` would be flagged for good. An edge has nothing on disk, so it counts for gossip's hour, and up to one more for the roll's precision.

**Cost.** A request makes one small call to each live voter, beside its other calls, and waits for a majority. Nothing periodic is new, except that a voter which holds orders offers them as every holder does. An origin that is lost for good flags readings for a week, unless it is replaced under its name. Voters of 0.8.0 drop the roles, so until they are upgraded the voters' rolls differ, and each reads the others' once a second.

**What is left.** A recording's event still counts as settled if the only origin with a receiver is one that the packager knows only from the roll. To wait for that would fail packagers' drains for a week in a fleet without webhooks. `/fleet`, `/check` and `/nodes/{node}/drain-risks` have no `unreached`, and do not use the roll.

**Tests.** The schedules `stored-answers` and `live-answers`, and `TestAnAnnouncementWaitsUntilTheNodeHasMetTheFleet` in `internal/node`.
