# Viewers behind one provider's congested link keep freezing

State: open
Found by: a model tester (failures under load)

**How it showed.** A third of an edge's viewers shared a link that carried 45% of their top layers, and nearly three times their lowest. They were frozen for 27 to 82% of the time, and lost a quarter of their packets for as long as that lasted.

**Cause.** A limit on the edge's path needs over half of the viewers. Each viewer's own estimate sees a fast link, since its trains cross the shared one at full speed. Keyframes fall due for all at once, and the repairs of one overflow cause the next.

**Tried.** [Groups with a controller of their own](../one-connection.md) left one freeze, which passed 3 s in one seed of 200 and in one run of five on processes. They were taken out again, because they kept viewers low after the edge's own path had widened.

**Tests.** None yet. The schedule `providers-are-congested` is in commit 2236ff21, and should come back as an expected failure.
