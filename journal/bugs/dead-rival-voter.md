# A dead node with another list of voters blocked all requests

Ids: cascade-12 of f187c207

State: fixed

Found by: a model tester (cascade)

**How it showed.** An edge was started with a wrong list of voters, and killed. No sender with a priority was asked for a keyframe in the 80 s that were watched.

**Cause.** Every absent member that was not drained counted as a rival, for an hour.

**Fix.** One whose machine says that it has stopped counts only until its votes have lapsed, 33 s after gossip has lost it.

**Cost.** None. A silent machine may be voting beyond a split, so it still counts.

**Tests.** `TestADeadNodeWithAnotherListBlocksRequestsOnlyUntilItsVotesLapse`.
