# A listener lost its sound whenever another stream went live

Ids: connectors-4

State: fixed

Found by: a model tester (clients and connectors)

**How it showed.** About three round trips of silence, with no fault.

**Cause.** An older session was closed as soon as it fed no picture.

**Fix.** It also stays while any of its lines is what the viewer hears.

**Cost.** None.

**Test.** "a listener keeps its sound" in `e2e/browser/recovery.test.js`.
