# A certificate that no client accepts gets no warning

State: fixed

Found by: a model tester of the runbook (night-13)

**How it showed.** One door had another's certificate, and one was given an expired renewal. Clients rejected both, and `status` had no warning.

**Cause.** The name was checked only without `--url`, and the dates never.

**Fix.** A renewal that is out of date does not replace a certificate that is not. Each report and scrape checks the dates, and the host of `--url`. `SpillwayCertificateBad` fires for either.

**Cost.** A door behind a balancer that ends TLS gets the warning if its own certificate lacks the public name.

**Test.** `TestAnExpiredRenewalLeavesTheGoodCertificateInUse` and `TestANodeWarnsOfAnAddressAtWhichClientsFail`.
