# A rush at an empty edge sets its pace to zero, and a shard spins

Ids: none

State: fixed

Found by: the simulation's `medley`, seed 196 at 5e52aa80

**How it showed.** The run never ended: a shard looped at one instant of virtual time. In real time it would have used a whole core, and sent no media, until the pace changed.

**Cause.** Media leaves the path to requests, but keeps 1.25 times what the seated viewers need. Nobody was seated, and the requests took more than the measured path, so the pace was zero.
The time that a packet takes at that rate overflowed. The throttle then said both that the path was shut and that it had been free for centuries, so the shard neither sent nor slept.

**Fix.** Requests leave media a tenth of the pace at least. The throttle takes any rate below one unit a second as one.
A seed that runs for five minutes of real time now fails with its number and the stack that was running.

**Tried.** We first looked for a session that books its next tick in the past. The throttle's state showed that no tick ran at all.

**Cost.** On a nearly empty edge, bursts of media may take a tenth of a path that requests alone would fill.

**Tests.** `TestRequestsThatFillThePathLeaveAnEmptyEdgeSomePace` in `overload`, and `TestAShutThrottleOpensInTheFuture` in `transport`.
