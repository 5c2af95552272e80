# A draining origin's door gave up on a far origin that had granted the offer

State: fixed

Found by: seed 4 of `zones-upgrade` in `internal/sim`

**How it showed.** Two origins, 450 ms apart, were replaced one after the other. The sender was told `draining` three times, and was off air for 3.3 s. Viewers had no video for 5.3 s.

**Cause.** The first call to the restarted origin took 1.15 s. The door waited 0.7 s, since it had the draining origin's refusal in hand, and then undid the grant. Origins have no hints, so nothing else showed that the far one was alive.

**Fix.** While its only refusals are `draining` or `unfed`, a search gives a node in another zone the time for a first call.

**Cost.** If that node is silent, the refusal comes after 1.95 s in place of 0.7 s. Our clients ask another door meanwhile.

**Test.** `TestADrainingNodeWaitsForTheFirstCallToAFarOne`.
