# The lab's spinners died when a node was restarted

State: fixed

Found by: the lab, at [365,200 viewers](../where-the-time-goes.md)

**How it showed.** A guest of 2 cores was reported to have used 208 in one second, just as its node was killed.

**Cause.** Linux kills a spinner when the thread that started it ends. A node is started from a locked thread, which ends with that node, and now and then it was the same one. The spinners' whole time was then no longer taken off the machine's, and its cores could halt again.

**Fix.** The spinners have a thread of their own.

**Test.** `TestSpinnersOutliveTheThreadOfTheirCaller`.
