# A drain with no answer was reported as a success or a failure

Ids: operator-20, pages-12

State: fixed

Found by: a model tester (operator, pages)

**How it showed.** An interrupted `drain` exited 0. The page said "was not drained" of a node that then drained.

**Cause.** A signal counted as success for every command, and every error as a refusal.

**Fix.** A signal is a good end only for commands that run until one. `drain` exits 0, 1 or 2, and both it and the page say "may still drain".

**Cost.** A timeout exits 2, where it exited 1.

**Test.** `TestADrainSucceedsFailsOrIsNotSeenToEnd` in `cmd/spillway`, and `e2e/browser/fleet.test.js`.
