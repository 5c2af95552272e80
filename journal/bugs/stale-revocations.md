# The wrong nodes were blamed for an old list

Ids: operator-7, access-3

State: fixed

Found by: a model tester (operator)

**How it showed.** A new file of the same length missed one node. No alert fired, and `status` warned of the four that were right.

**Cause.** The alert compared counts, and `status` took the longest list for the newest.

**Fix.** Nodes report a digest, and when the file that brought their list was written. `status` and the alert name each node whose digest is not that of the newest file.

**Cost.** An old list that is freshly copied to a node counts as the newest, so the others are named. The difference is still seen.

**Test.** `TestTheNodesThatLackTheFleetsRevocationsAreNamed` in `ops/status`, and `deploy/alerts_test.yml`.

**A second look.** A later test from outside copied the right file out again, which did not make it newer, and started a node on a new, empty file, which became the fleet's. Both times the good nodes were blamed. The time now follows the file, and a shorter list counts as the newest only once most nodes have it. So a removal that has reached half the nodes or fewer names those, and the warning gives both counts. `TestAFileThatIsCopiedAgainIsNewer` in `control/token`.
