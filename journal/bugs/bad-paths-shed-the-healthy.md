# Bad paths to some children made a parent shed the healthy ones

Ids: core-1

State: fixed

Found by: a model tester (core)

**How it showed.** The paths to two of three edges narrowed. The origin logged that its link was full, gave its one seat to a bad edge, and the healthy one's viewers stood for up to 20 s.

**Cause.** The parent blamed its own link whenever most children suffered, and dealt seats by arrival.

**Fix.** A child that gets everything keeps its seat, and clears the parent's link of the trouble of those sent to before it. If the sufferers are the last in the order, one unharmed child is moved behind them first.

**Tried.** Sending every harmed child to the back at each cut put it behind those that waited. Seats then rotated, and 0 to 7 edges played where 13 fit.

**Cost.** A real overflow behind a short queue is cut a few rounds later the first time. A relay with a bad path still takes a seat before an edge.

**Test.** `TestBadPathsToSomeChildrenCostTheOthersNothing`.
