# A waiting Go publisher ignored the retry policy

Ids: clients-22

State: fixed

Found by: a model tester (clients)

**How it showed.** 151 offers in 20 s, each refused with a `Retry-After`. It is now 13.

**Cause.** The publisher had a loop of its own.

**Fix.** It uses `retry.Policy`. It asks a silent address a second time only once that is known to be Spillway's, since another server may take a second offer for a second sender.

**Cost.** After a long outage of every origin, it may be back up to a second later.

**Test.** `TestAWaitingPublisherKeepsToTheRetryPolicy` in `client`.
