# Doors say `unavailable` for `full` just after an edge has died

Ids: N54 of f187c207

State: fixed

**How it shows.** An edge dies while the others are out of processor time. For about a second, doors give the wrong reason.

**Cause.** A door [still has the dead edge's last load](refusals-during-a-takeover.md), which shows room, so it cannot say that the fleet is full.

**Fix.** Only the tree can tell a dead edge from one that a firewall hides. A door now waits for its word also when the edge's machine rejects calls.
Once the tree has lost the edge, and the door has been fed since the edge fell silent, that edge's last reply no longer counts.

Discarding every silent edge's load was not tried. A door that is cut from a live edge would then say `full`, which keeps a client from all doors.

**Cost.** The refusal can take 0.5 s longer.

**Test.** The schedule `only-edge-with-room-dies` in `internal/sim`.
