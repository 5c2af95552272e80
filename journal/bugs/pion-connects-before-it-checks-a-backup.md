# Pion connects without checking its backups, and so cannot migrate

State: fixed

Found by: a campaign of faults on real processes

**How it showed.** Two Pion clients were taken over but got nothing. The one that we traced had connected in 50 ms, where Pion usually takes 250. About one join in 250 was that quick, and the others of those migrated.

**Cause,** inferred from those times and from Pion's source. It adds the answer's candidates concurrently, and each one that it adds starts a round of checks. On a local network the owner's pair can succeed first.
The next round then nominates that pair, and checks no other. A backup that has never heard the viewer cannot take it over.

**Fix.** A backup that has not heard a Pion client by its first lease checks the address from which the client called the owner. That fails behind most NATs, but the race needs a round trip of under a millisecond.

| Other option | Why not |
|---|---|
| List the backups first, [as for Firefox](firefox-connects-before-it-checks-a-backup.md) | Pion's order does not follow the answer's |
| Check every client so | One that uses only the first candidate might answer and yet not follow. A drain would then leave it without video, where now it gets a goodbye |

**Test.** `TestBackupsFindAPionClientThatConnectedBeforeCheckingThem`. In one run, 28 real Pion clients got their backups' candidates only once ICE had connected, and all migrated at a kill.
