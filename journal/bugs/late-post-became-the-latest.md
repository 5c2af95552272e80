# A door that woke from a pause posted an old message as the latest

Ids: night-2 of f187c207

State: fixed

Found by: a model tester of the runbook's drills

**How it showed.** haproxy repeated a post at another door while the first was frozen. When that one woke, viewers got scores 0 to 8, and then 3 again.

**Cause.** A post had no deadline, and was numbered when the door got to it.

**Fix.** A post has 2.5 s from its arrival at the door's machine, and is dropped if its caller has gone. The door turns that deadline into the origin's own clock, by the reading in the origin's first reply, and the origin checks it. So a pause at either, or a delay between them, cannot make it late.

**Cost.** Such a post gets 503.

**What remains.** A door may stop after the origin has taken a post and before it answers. The repeated post then comes twice in a row, as the manual says. Posts have no identity by which a repeat could be told from a new one with the same text.

**Tests.** `TestAPostThatWaitedAtAPausedDoorIsRefused` and `TestAPostThatWasHeldUpIsNotTakenLater` in `internal/node`. The second passes at f187c207 too, and guards the new numbering at the origin.
