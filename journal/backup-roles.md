# The owner, the backup and the arbiter are packages

**The problem.** `backup.Service` had 64 methods for three roles, and each could reach every field. Its `peer` held the connection, the node's health, the owner's pact and the counts for the choice of backups.
Backups in another zone, fixed pairs, other arbiters and hand-overs from unwell edges all change this package.

**The choice.** As with [the session](session-parts.md), the parts are packages, because Go hides fields only between those. [The guide](../docs/contributing/backups.md#packages) lists them.

| Role | Is told | Returns |
|---|---|---|
| `arbiter` | Claims | Votes |
| `owner` | The time, and the outcome of each call | How soon it needs a call (`Demand`), and its part of the request (`Call`) |
| `standby`, the backup | The time, and each request | Its part of the reply, and `Takeover`s for the service to run |

The owner knows nothing of the backup. The backup reaches the owner only through `owner.Arrival`, the session that it has just won.

`choice.Policy` has the whole choice of backups and arbiters, and `choice.Ring` is today's. A backup in another zone, fixed pairs and panels outside a zone are another `Policy`.
The order of `Backups` is that of ICE priority, lowest first. A new reason to hand over is a field of `owner.Motive`.

The times are in `budget`, with a test of the order that they rely on. No value changed, so most are still set by themselves, and not derived.

Two rules for release 0.7.0 are gone: a request without a serial number was always admitted, and a reply without verdicts counted as `Ready`. Every later release sends both.

**No change of behaviour.** 321 runs of 160 schedules gave the same verbose output byte for byte before and after, apart from the process id in the names of state directories.
They are seeds 1 and 2 of those for migrations, hand-overs, drains, zones and upgrades, and three more. 31 of them fail, alike on both sides. The formats of the calls are unchanged. Speed was not measured.

**What stands in the way of more.** The simulation draws all its random numbers from one sequence. Making a map, ranging over one and emptying one each draw from it, and goroutines run in the order in which they were woken.
These steps were therefore left out, without a trial, since they would give every seed another run:

- A lock and a loop for each role. They share one `loop.Loop`, and wake it themselves.
- A map of peers for each role. There is one `peer.Set`, and the owner and the service keep their records in slices, by `Peer.Index`.
- Returning the backup's calls of its standbys as actions. A standby's report must be in the reply to the request that opened it, so the service takes a request in five steps and runs tasks between them.
- Moving two waits into the service: `Cover.Introduce` releases the lock while it waits for the backups, and `Cover.DismissInDoubt` has a goroutine. The backup also sets one timer, and watches the end of a connection.
