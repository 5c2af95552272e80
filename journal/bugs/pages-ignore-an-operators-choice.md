# The pages speak of priorities while an operator's choice stands

Ids: screens-16 of 46529776
State: fixed
Found by: model testers, in headless Chromium on real fleets

**How it showed.** An operator put the caster of priority 1 on air. One with priority 100 was promised a takeover and then stood by, and the chosen one read that the other had a lower priority. The fleet page gave no reason.

**Cause.** A sender's status did not tell of the choice, and the fleet page did not read it.

**Fix.** The status has `chosen`, and both pages say it.

**Cost.** None. An origin or door of 0.8.0 leaves the field out, and the page then says what it did.

**Tests.** `e2e/browser/publish.test.js`, `e2e/browser/fleet.test.js` and `web/test/words.test.js`.
