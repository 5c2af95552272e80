# A door was ready though every edge that it could use was drained

Ids: none

State: fixed

Found by: a model tester (a lead), confirmed in virtual time

**How it showed.** A `--zone-only` origin answered `/readyz` with 200 after both edges of its zone were drained, so a balancer would keep sending it viewers.

**Cause.** Readiness asked whether an edge was fed. A drained edge stays linked, and is.

**Fix.** An edge's list of streams says whether it is draining. A door passes over such answers, and is not ready if it has no other.

**Cost.** An origin's door leaves the balancer when the last edge begins to drain, rather than when that stops.

**Test.** `TestADoorIsNotReadyWhileEveryEdgeThatItMayUseIsDrained` in `internal/node`.

**Leads beside it that were left.**
- A drained door says `unavailable` for `full`. In a small fleet it says `full`, in every role (`TestADrainedDoorOfAFullFleetSaysSo`). By the code a drained origin or relay, which has no loads, says `unavailable` among
  over 24 edges or beside a dead one. That is true of it, and sends the client to a door that knows.
- Among over 24 edges `full` can take 500 ms, and a client asks a second door after 450. By the code that costs one more offer, and a crowd shares a verdict that comes at once. It was not measured.
- Two fleets with one secret merge if one is given an address of the other's, as docs/operating.md says. Calling a lost member only if it answers to its name would end that, but a seed that is back under
  another name would be found seconds later, and meanwhile call live streams not live.
