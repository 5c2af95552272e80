# A replaced sender returns on its old session

Ids: web-13 of f187c207
State: fixed
Found by: a model tester (pages)

The cutoff spared sessions that had been on air, and now applies to them.
Test: `e2e/browser/succession.test.js`.
