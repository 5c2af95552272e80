# Viewers behind one provider's congested link kept freezing

State: partly fixed

Found by: a model tester (failures under load)

**How it showed.** A third of an edge's viewers shared a link that carried 45% of their top layers, and nearly three times their lowest. They were frozen for 27 to 82% of the time, and lost a quarter of their packets for as long as that lasted.

**Cause.** A limit on the edge's path needs over half of the viewers. Each viewer's own estimate sees a fast link, since its trains cross the shared one at full speed. Keyframes fall due for all at once, and the repairs of one overflow cause the next.

**Fix.** [Groups with a controller of their own](../one-connection.md).

**Open.** When the link narrows, its viewers freeze once. If the first keyframe of a lower layer is lost, the next comes 2 s later, so that gap can pass 3 s. It did in one seed of 200, and in one run of five on processes.
It is likelier if half of the audience is behind such links, since their trouble passes for the edge's own at first. `half-the-audience-is-congested` is expected to fail.

**Tests.** The schedule `providers-are-congested`, and `overload/groups_test.go`.
