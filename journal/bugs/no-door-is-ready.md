# Behind haproxy, nobody reached a door while none was ready

Ids: operator-18, operator-11

State: fixed

Found by: a model tester (operator)

**How it showed.** With every origin down, viewers got haproxy's own page and no reason. The last of three nodes never served again, since it becomes ready only by taking a sender.

**Cause.** The shipped configuration had only the backend of ready doors.

**Fix.** While that is empty, requests go to a second backend of all doors that answer.

**Cost.** The nodes are listed twice, and checked twice. An operator's own copy needs the same lines.

**Test.** "a viewer is told why while no door is ready" in `e2e/browser/runbook.test.js`.
