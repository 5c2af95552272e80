# An address from 100.64.0.0/10 counts as public

State: fixed

Found by: a model tester of the runbook (night-14)

**How it showed.** A machine with such an address and no `--announce` got no warning that the internet cannot reach it.

**Cause.** The host check had a test of its own for private addresses.

**Fix.** It uses the one that orders ICE candidates.

**Cost.** None.

**Test.** `TestAddressAdvice`.
