# An arbiter's votes grow without bound

State: fixed

Found by: a model's review of the feedback loops.

**How it showed.** By reading. Each failure of a large edge left about a hundred votes at its arbiters for good.

**Cause.** No single vote can be forgotten safely. A side that was paused may claim its pact at any later time, and would then win it too.

**Fix.** Beyond 50,000 votes, and after 1 to 11 minutes without a claim, a node forgets them all and takes a new process number. To the pacts that is a restart, which they bear already.

**Cost.** The panels with that node are replaced then. A node that is also an edge keeps its votes, since its pacts have the same number. Only small fleets have such arbiters, and a failure adds about ten votes there.

**Wrong guess.** Abstaining for processes that have not called for a day would also abstain for a healthy edge that had used other arbiters meanwhile.

**Test.** `TestAnArbiterForgetsItsVotesOnlyWhenTheyAreManyAndAsAnotherProcess`.
