# A publish page put the wrong sender on air

Ids: none

State: fixed

Found by: a model tester (pages, in Chromium)

**How it showed.**

1. A page whose door was down as it went live replaced a sender that had begun 8 s later.
2. A page was cut off and replaced. After its successor had stopped, it came back on air unasked.
3. A standby page forgot its typed priority in a reload, and replaced the main sender.
4. After Stop and Go live, a page asked only the door that had served it, which was dead.

**Cause.** Only a sender that had had a session stated its age (1). Only a sender on air could outrank another (2). The form kept nothing (3). Each publisher made its own list of doors (4).

**Fix.** [A total order of senders](../order-of-senders.md) for the first two, in the Go publisher too. The page keeps its settings for the tab, and one list of doors.

**Tests.** `seniority_test.go` in `treesim` and in `node`; `e2e/browser/succession.test.js`.
