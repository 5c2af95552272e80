# The player showed old pictures again after 30 s without one

Ids: connectors-1

State: fixed

Found by: a model tester (clients and connectors)

**How it showed.** A picture stood still for over 30 s, and then a second stream went live or the edge died. The sender's whole last group played again (P2).

**Cause.** The player forgot its cursor after 30 s, on the belief that an edge has nothing so old. An edge keeps the latest group for as long as it is the latest.

**Fix.** The cursor is never forgotten. An edge already shifts its timestamps past one from a lost timeline.

**Cost.** Such a viewer waits for a new keyframe, as any mover does.

**Test.** "a player asks to resume after its last picture" in `e2e/browser/recovery.test.js`.
