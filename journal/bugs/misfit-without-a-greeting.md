# A node became ready in a fleet of a much older release

Ids: tools-8 of f187c207

State: fixed

Found by: a model tester (tools)

**How it showed.** Started into a fleet of 0.5.0, a node logged the mismatch, became ready, and took a sender that nobody could watch.

**Cause.** Only another node's greeting could make it a misfit, and that release sends none.

**Fix.** Refusing a member for its protocol does so too.

**Cost.** None.

**Test.** `TestANodeIsAMisfitInAFleetThatSendsNoGreeting` in `control/fleet`.
