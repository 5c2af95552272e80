# Doors say `unavailable` for `full` just after an edge has died

State: open

**How it shows.** An edge dies while the others are out of processor time. For about a second, doors give the wrong reason.

**Cause.** A door [still has the dead edge's last load](refusals-during-a-takeover.md), which shows room, so it cannot say that the fleet is full.

**Test.** `TestKnownIssues/a-death-brings-unavailable-for-full`, in which only the edge that dies has room.
