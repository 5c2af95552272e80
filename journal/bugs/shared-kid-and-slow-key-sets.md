# A key that shared its id got 401, and a slow site's new key got 503

State: fixed

Found by: a model tester of the fixes of access, as two leads

**How it showed.** Of two keys with one `kid`, only the first opened anything. With a JWKS that took 1.2 s, a new key's first token got 503 if a reading had just begun. A JWKS that took over 2.5 s was never read at all.

**Cause.** `keyfunc` returns the first key with the id. Readings were made one at a time, 1.5 s apart, and each was given up when a token's wait of 2.5 s was over.

**Fix.** A token is tried with every key that fits its `kid` and `alg`, and `keyfunc` has gone. Readings may overlap, two may begin without the pause, and each has 7 s. The one that began last counts.

**Cost.** A flood of invented ids asks the site once more in all. The routine reading comes every 40 s in place of 45, so that two may hang and a removed key still ends within a minute. During such a flood, or at a site slower than 2.5 s, a new key's first token can still get 503, and its next try gets in.

**Tests.** `TestKeysThatShareAnIDAllHold`, `TestANewKeyHoldsAtOnceAtASlowSite` and `TestASiteThatIsSlowerThanATokensWaitServesItsNextTry` in `control/jwks`.
