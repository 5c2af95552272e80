# A repeated ICE restart got no credentials

Ids: none; it was a lead beside doors-1 to doors-13

State: fixed

Found by: a model tester (doors)

**How it showed.** The second of two equal restarts got 204, so a client whose first reply was lost could not go on.

**Cause.** Credentials that the session already had were taken for a trickle.

**Fix.** For a minute after a restart, a request with its credentials and a wildcard, or the ETag before it, gets the same reply.

**Cost.** A client that trickles with a wildcard in that minute gets 200 in place of 204.

**Test.** `TestASessionIsServedAtAnyDoor` in `node`.
