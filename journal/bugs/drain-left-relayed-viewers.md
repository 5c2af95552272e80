# `drain` called a door empty while it relayed viewers

Ids: rehearsal-9; views-2, of its fix

State: partly fixed

Found by: a model tester (a rehearsal)

**How it showed.** `drain` exited 0 with three stock players on the door's TURN relay, and the restart ended their video.

**Cause.** Nothing in a drain knew of the relay.

**Fix.** A node with relays is not empty. A draining door refuses offers that need its relay, and has the edges ask our players to overlap with a new session. SIGTERM waits up to 8 s for those.
A stock player cannot move, since its allocation is on that door. `drain` warns, waits for it, and exits 2 at its timeout. To list a second door's relay in each answer might save some, and was not tried.

**Cost.** SIGTERM still ends a stock player's video.

**What is left** (views-2). A model tester ran the watch page on a real relay. With its video visible it moved in 0.2 s. With it hidden it never moved, and `drain` went on waiting for it, which is true but needless.
`moveOn` moves only a viewer whose video plays steadily, since a door knows such a move by its video, and `emptyRelay` stops asking after 8 s. No fix was tried, and no test is expected to fail on it.

**Tests.** `TestADrainingDoorMovesTheRelayedViewersWhoCanMove` in `internal/node`, and `TestDrainRisks`.
