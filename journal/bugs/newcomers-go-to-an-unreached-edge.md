# Newcomers go to an edge that no viewer reaches

State: open

Found by: model testers of the record of requests and of operating

The finds are history-25 and night-9 of f187c207. About 40% of newcomers got neither video nor a reason, and nothing warned the operator.

**Cause.** `reach.doubted` lapses after 6 s, and the edge is then the emptiest.

No fix has been tried. [The design](../sessions-outlive-faults.md#what-remains) has one. `TestKnownIssues/newcomers-go-to-an-unreached-edge` is expected to fail.
