# A test depends on a map's order

Ids: none
State: fixed
Found by: the project's CI

**How it showed.** `TestBurstsMakeWayForARushWhereOnlyTheBitsAreStated` failed in CI with "the backlog of a rush leaves at 3400 packets a second". It failed 52 of 400 runs, and has been like that since before 46529776.

**Cause.** The test was wrong. It took two rates of requests from a map, and then checked the backlog with whichever had come last. Its figure is right only for the larger rate.

**Fix.** The cases are in a list, and the backlog is checked after each, so the test has one check more than it had.

**Cost.** None.

**Test.** The same test, which passed 400 of 400 runs.
