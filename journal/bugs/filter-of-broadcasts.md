# The fleet page's filter of broadcasts misleads

State: fixed

Found by: a model tester of the pages (web-18)

**How it showed.** With a filter for a smaller broadcast, the chart stayed on the largest. A filter for one that was on air and had had no viewer gave "No broadcast matches".

**Cause.** The filter applied only to the table, whose rows are the figures of audiences.

**Fix.** The chart is of the largest broadcast that matches, until another is chosen.

The table also has a row of zeros for each broadcast that is on air and has no figures.

**Test.** "the fleet page charts the broadcast that its filter finds" in `e2e/browser/fleet.test.js`.
