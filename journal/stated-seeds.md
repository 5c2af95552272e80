# Hundreds of seeds on a stated path

## The problem

With a true capacity and the doors apart, no crowd and no death may freeze a seated viewer. CI runs about ten seeds of each such schedule. In 300 seeds of `stated-death`, one froze all 90 viewers of the surviving edge,
and in five a door said `unavailable` of an edge that it could reach. We logged the controller's samples in each, and found five causes. No rule was added to the estimator.

| Cause | What the log showed | Change |
|---|---|---|
| **Heartbeats took the media's place.** A viewer whose frames waited for the edge's own path counted as being in a lull, and got three heartbeats every 50 ms. Each counts as 600 bytes against `--max-mbit` | 1,611 heartbeats and 188 media packets in 0.6 s. The lag grew from 0.3 to 1.7 s while the path was 27% used | A tick that has waited 120 ms for the path sends one heartbeat in 150 ms |
| **A viewer who failed over began on any layer that had a keyframe,** although the ledger had booked its lowest | After 36 migrations, 37 viewers had the top layer while all were lowered. The path was booked twice over | On a stated path without a door, a lowered viewer waits for a keyframe of its own layer or a lower one |
| **An upgrade outlived its booking.** The control loop took it back and gave its room to migrations, but the viewer chose layers only every 150 to 300 ms | 22 viewers rose at a keyframe 0.2 s after they had been lowered | A viewer that is lowered chooses again in its next tick |
| **The estimator braked on one sign of loss,** to 85% of what the viewers would need once lowered. They were still on their higher layers | The pace fell from 1,595 to 1,030 packets a second for 0.6 s, and 29 viewers froze | That rule no longer applies to a stated path without a door |
| **One slow call made an edge out of reach.** After 250 ms without a reply, every other offer at that door was refused as `unavailable` | A lost TCP segment, a woken edge, or the first call to a far zone | While the tree shows the edge alive and with room, an offer waits 450 ms more for it, or 1.7 s if it is in another zone |

`reserved-deaths` showed a sixth, in 2 seeds of 30. The checks and calls of a failover raised the measured overhead, so the room for those viewers fell by an eighth, and the last few heard `full`.
That room now stays at what `--reserve-edges` had kept, as long as nobody would be shed. 120 seeds then passed.

| `stated-death` | Seeds | With a freeze | With a doubtful reason |
|---|---|---|---|
| Before | 300 | 1 | 5 |
| Heartbeats, the opening layer, and waiting for a slow edge | 300 | 1 | 2 |
| Also upgrades, the brake, and waiting for a woken edge | 400 | 0 | 2 |

Any change moves these failures to other seeds, so such small counts prove little by themselves. The logs are the evidence for each cause.

At 7a6992aa, all 504 runs passed: seeds 1 to 84 of `stated-crowd`, `stated-cold-crowd`, `stated-death`, `stated-spare`, `stated-door-fails` and `reserved-deaths`.
`overstated-crowd`, whose capacity is not true, failed 3 of those seeds on a false reason: `full` in 44 and 80, and `queued` in 17. They were not traced.

## Needless moves in evening out

An edge told the tree that it had all of its `--seats` until it held three quarters of the viewers that it had room for. But it counts that room in viewers of the lowest layers, so with layers three times apart it was 90% full by then.
The others went on handing viewers over at full speed, and the last few landed on another full edge. An edge now gives its room as soon as half of its path is taken.

That room swings by about a sixth, so a full edge still drew a viewer every few seconds. The others now leave that sixth alone, and hand over only while their share holds a whole viewer.
[An earlier guess](room-for-migrations.md) was that doors needed a new field in the hint. They did not.

## A rush of HTTPS connections

`overload/https-rush` broke P4 for 201 viewers after the rush had ended. A door keeps about 2,300 idle connections, so most of the 8,000 refused viewers connected again, and the lab's viewers then paid for another RSA signature.
A browser resumes its TLS session, and now the lab's viewers do too. The scenario then passed. The product did not change.
