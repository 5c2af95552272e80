# A renewed viewer's ticket fell with its old token

Ids: access-7 of f187c207

State: fixed

Found by: a model tester (access)

**How it showed.** A viewer renewed, and its old token was revoked. A full fleet then refused its failover and its `replaces=`.

**Cause.** A ticket names the token on which it was issued, and a renewal issued none.

**Rejected.** Honouring a revoked holder's ticket beside any good token would need no change in clients, but would break the promise that such tickets count for nothing.

**Fix.** The reply to a renewal has a new ticket, for the same certificate, and the player takes it.

**Cost.** Other clients must read the header.

**Test.** `TestARenewalKeepsItsOrderAndGivesATicketAtEveryEdgeOfASession` in `node`.
