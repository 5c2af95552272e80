# Refused offers over HTTP/2 evicted good requests

Ids: doors-9

State: fixed

Found by: a model tester (doors)

**How it showed.** 200 refused offers made a door close ten connections whose offers were under way.

**Cause.** The rest of a refused body came while no handler ran, and was charged as a parsed head, at 32 bytes for each.

**Fix.** A connection that speaks HTTP/2 is charged at most for a frame and one head.

**Cost.** None.

**Test.** `TestRefusedBodiesOverHTTP2EvictNobody` in `control/intake`.
