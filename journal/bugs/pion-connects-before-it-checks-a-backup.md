# Pion connects without checking its backups, and so cannot migrate

State: fixed

Found by: a campaign of faults on real processes, and again by `TestStockClientsPlayOnThroughAKillAndADrain` at 7c3d1276

**How it showed.** Two Pion clients were taken over but got nothing. The one that we traced had connected in 50 ms, where Pion usually takes 250. About one join in 250 was that quick, and the others of those migrated.
Later the test's Pion client connected in 34 ms, and got nothing after the kill. That also took [a second bug](succession-won-for-a-forgotten-session.md).

**Cause.** Pion adds the answer's candidates concurrently, and each one that it adds starts a round of checks. On a local network the owner's pair can succeed first.
The next round then nominates that pair, and checks no other. A backup that has never heard the viewer cannot take it over.

**First fix, which was not enough.** A backup that has not heard a Pion client by its first lease checks the address from which the client called the owner. We knew that this fails behind most NATs,
and wrongly took a NAT and a round trip of under a millisecond for a pair that does not occur. The test has both. That check stays, since it also mends a lost check: Pion sends only one.

**Fix.** The owner holds its answers to a Pion client's checks until 50 ms after the first, also after an ICE restart. No pair can succeed meanwhile, so each candidate that Pion adds is checked.

**Cost.** Pion nominates 200 ms after its last round, so the wait is hidden unless the round trip is over 150 ms. Then a join can take one more round of 200 ms.
A client that takes over 50 ms between two candidates can still miss one.

| Other option | Why not |
|---|---|
| List the backups first, [as for Firefox](firefox-connects-before-it-checks-a-backup.md) | Pion's order does not follow the answer's |
| Have the backups check every client | One that uses only the first candidate might answer and yet not follow. A drain would then leave it without video, where now it gets a goodbye |
| Ignore the first check | Every Pion join would take 200 ms longer |
| Wait until the backups report that they have heard the client | Their news comes with a renewal, up to 100 ms later, and a lost check would still need a limit |

**Tests.** `TestAnEdgeLeavesAPionClientTimeToCheckItsBackups` and `TestBackupsFindAPionClientThatConnectedBeforeCheckingThem`.
On real processes behind the symmetric NAT, 50 Pion clients got one backup's candidates 10 ms late. Before the fix all connected in 34 to 48 ms, and 19 were lost at a kill. After it all took 236 to 261 ms, and none was lost.
