# A machine that was shut down in good order left the fleet "cut in two"

Ids: zones-1

State: fixed

Found by: a model tester (the fixes)

**How it showed.** One of three idle machines got SIGTERM, and its network went within 1.3 s of the exit. The others said `unavailable` in place of `not-live`, and `GET /streams` gave 503.

**Cause.** The news that it was drained had only been queued when it left, and memberlist keeps one message about each node. So the others heard only that it had gone, and their first probe met silence.

**Fix.** `Fleet.SetDrained` waits for the news to leave, for at most 0.6 s. It comes after the goodbyes on the links, so that it does not hold those up.

**Dropped on paper.** Taking a member that has left for stopped: memberlist 0.7 does not tell a listener whether a member has left or died.

**Cost.** A drain ends up to 0.6 s later. An idle node ends in 0.7 s, where it was 0.3 s. A node that misses the news, as all do if gossip is blocked, still depends on the probe.

**Test.** `TestANodeThatEndsStraightAfterItsDrainIsKnownToBeDrained` in `internal/node`.
