# The publish page hides a refused renewal

Ids: web-15 of f187c207
State: fixed
Found by: a model tester (pages)

The refusal was dropped. The page now warns, and keeps the token that worked.
Test: `e2e/browser/renewal.test.js`.
