# A dead node left `status` in a rolling restart of the others

Ids: none

State: fixed

Found by: a model tester of the operator's tools

**How it showed.** The manual says that a lost node is shown for an hour. It was gone once all others had restarted.

**Cause.** The survey asked only nodes that had seen it go, and ignored the absences that gossip passes to a newcomer.

**Fix.** The survey adds those that were not drained. They have a name and roles, but no zone or release.

**Cost.** None. A node that was stopped on purpose still leaves the list with the last of its witnesses.

**Test.** `TestALostNodeIsStillShownAfterARollingRestart` in `node`.
