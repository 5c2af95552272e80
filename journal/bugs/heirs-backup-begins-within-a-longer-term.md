# An heir's backup could begin within the first owner's longer term

State: fixed

Found by: the exhaustive check of the leases, once each pact could have its own term.

**How it showed.** A backup won a pact with a long term, and put the session into a pact with a short one. Its own backup then won that, and began while the first owner could still send. A frame came twice.

**Cause.** A backup knows only of its own pact's term. Pacts between zones had the same hole. Only the backups' patience hid it, and safety must not depend on that.

**Fix.** An heir enters no pact until the last owner's term has 300 ms left at most (`lease.MayEnrol`). With today's patience that costs nothing.

**Tests.** `TestATermThatChangesWithThePactReusesNoIndexAndRepeatsNoFrame`. `TestTheSearchFindsEachBrokenRule` shows that it fails without the rule.
