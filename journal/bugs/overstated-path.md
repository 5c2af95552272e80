# An overstated path freezes viewers when a crowd comes

State: open

Found by: the design of [join credits](../join-credits.md)

**Cause.** An edge admits viewers up to the stated rate, and learns the true one only once the path has overflowed. [A related bug](full-by-a-cautious-estimate.md) has figures.

**Test.** `TestKnownIssues/an-overstated-path-freezes-its-viewers`.
