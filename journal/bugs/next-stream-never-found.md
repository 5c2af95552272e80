# Beside a silent machine, a page whose stream had ended never found the next

Ids: zones-6

State: fixed

Found by: a model tester (the fixes to the fleet and the clients)

**How it showed.** One of three machines lost power. A page's stream then ended and another began, and the page said "Reconnecting" for good.

**Cause.** In a fleet that may be split, a stream without a sender is `unavailable`, and its viewers are let go to look elsewhere (edge-lost-one-origin.md). The player looked for new streams only in a live session, or after `not-live`.

**Fix.** It also looks while its offers are refused as `unavailable`.

**Cost.** One more request in 1 to 8 s from such a page.

**Test.** "a page whose stream is unavailable finds the next one" in `e2e/browser/states.test.js`.
