# An edge's death uncovered other edges' sessions for a quarter of a second

State: partly fixed
Found by: `migrate-two-edges-fail` in `internal/sim`, in 5 of 200 seeds of 7e40644e. Seed 96 shows it in f187c207 too.

One edge was killed, and a second failed about 0.1 s later. Some of the second's sessions were never taken over, although each had a living backup.

**Cause.** The first edge broke ties in the second's pacts with its living backups. At the first refused call, the owner ended those pacts to get new panels.
A session may enter a new pact only once its other backup has granted a lease that names the new succession, and that backup was the dead edge.
So no living backup could take the session over until the owner had won its pact with the dead one, 250 ms after the last renewal.
The owner's other sessions were between two pacts for a tick or two, just when a second failure is most likely.

**Fix.** A panel whose other nodes can still elect the backup is kept until the lost node has not answered for 1 s (`panel.worn`). A silent node always had that long, since it is the timeout of a call.
By then the pact with it is decided. The leases' protocol is unchanged.

**Cost.** A killed arbiter stays on such panels for 1 s, where it was replaced at the first refused call. If a second arbiter and one of the pact's edges fail in that second, the pact may have no winner.

**Test.** `migrate-after-a-tie-breaker` failed in 32 of 200 seeds without the fix, and in none with it. `migrate-two-edges-fail` passes 200 seeds.

**What is left.** The change of panel still uncovers the sessions for a tick or two, and that now comes 1 s after the death.
An owner that is killed 1 to 1.2 s after the first edge lost sessions in 10 of 200 seeds, and in none before the fix. The known issue `an-edge-fails-between-panels` shows it.
To close the gap, a hold would have to be [in two pacts at once](edge-and-first-backup-fail-together.md). That was not tried.
