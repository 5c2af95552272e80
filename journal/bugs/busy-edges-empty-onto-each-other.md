# Busy edges are emptied onto other busy edges

State: fixed

Found by: `scale/breadth` with 400,000 viewers, and a model reviewer's reading of the feedback loops

**How it showed.** At the peak, 15 of 80 edges that were only short of processor time were found degraded, and handed over 26,746 viewers in 15 s. Their peers then fell short in turn.

**Cause.** The verdict did not ask whether an edge was only busy. Its limit of a fifth counted within each zone, and forgot edges that were too congested to report. Every edge also counted on all of the fleet's room for movers.

**Fix.** [One budget](../one-budget-for-moves.md) bounds the moves, and each edge counts on its share of that room.

**Cost.** An edge that is both unwell and busy is left up to 10 s later. Of two unwell edges in a zone of three, neither is left.

**Tests.** The schedule `full-links-recover`, `TestNoEdgeIsLeftWhileTroubleIsWidespread`, `TestABusyEdgeIsLeftOnlyIfItsOverloadControlFails` and `TestTheBudgetShrinksAsTroubleSpreads`.
