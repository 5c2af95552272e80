# A viewer that was ended gets a new session on the other side of a split

State: open
Found by: a model tester, in [the outside check](../outside-check-0.8.md)

**How it shows.** An origin and an edge are cut from the other nodes, and viewers reach both sides. Four Go clients join that edge in the split. `DELETE /api/v1/sessions/ID` at the origin answers 204 for each. Each client then asks a door of the other side and is seated there. All four were still playing after the heal, in both runs.
A screen that `screens` has ended comes back in the same way, and is ended again within 2 s of the heal.

**Cause, as seen from outside.** A client learns why its session ended only from the next door that it asks, which learns it from the session's edges. A door that reaches none of them takes the offer for a failover. With the door cut from the edge alone, or the edge killed, the backups gave the reason.

**Options, none tried.** Give the reason in the session itself, before the goodbye. Or have the new edge ask again once the old one answers.

**Test.** It has none in the repository.
