# A client of 0.6.0 crashed its edge

State: fixed

Found by: 0.6.0's Go client against real processes, through pauses and cuts

**How it showed.** An edge panicked when it woke from a pause or lost its feed. All four edges of the fleet died so in one run. An ICE restart of such a session was refused as `unavailable`.

**Cause.** A client that moves by itself and asks for no names gets no backups, so its `Cover` was never tied to the edge's backup service. `Waking` and `Reintroduce` used that service all the same.
No test put such an offer to an edge that had backups.

**Fix.** Every session's `Cover` is tied to the service. A session without backups is then like one that has lost them.

**Test.** `TestAnEdgeWithBackupsServesASessionThatMayHaveNone` in `internal/node`.
