# A page's request fails a browser test that is over

State: fixed
Found by: two browser tests, on a busy machine

**How it showed.** `route.fetch: connect ECONNREFUSED`, after the tests' last checks.

**Cause.** A test's fleet stops before its browser. The page reconnects meanwhile, and a route passed that request on to a node that had gone. `up` now lets its nodes close, which takes longer than killing them did.

**Fix.** A page's routes are removed before any program stops. No check has changed.
