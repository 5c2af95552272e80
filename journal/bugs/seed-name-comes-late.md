# A node that started before its seed's name advertised the wrong address for good

Ids: upkeep-10, zones-4

State: fixed

Found by: a model tester (operator's tools)

**How it showed.** An edge with a public and a private address started 2 s before the name in `--join` existed. It advertised the public one, where no node could call it.

**Cause.** Each seed was tried once for a route, and then the first address was taken in silence.

**Fix.** A machine that has a choice waits for a route, for up to 30 s. It then has to start, since a lone node must serve, and `status` says that the address is a guess. Gossip cannot change a member's address while it runs.

At first that wait was silent, and deaf to signals (zones-4). A slow start is now logged, and a signal ends it at once (`TestASignalEndsANodeThatIsStillStarting`).

**Cost.** Such a machine starts 30 s late if no name of `--join` resolves.

**Test.** `TestANodeWithSeveralAddressesWaitsForItsSeedsName` in `internal/node`; the find's script shows it on real processes.
