# A crowd of senders stalled the other origins

Ids: N72 of f187c207

State: partly fixed

Found by: the scenario `tournament`

**How it shows.** One of six origins with 2,000 senders was killed. Within 2 s no viewer of any stream had video, and the fleet had not recovered 25 s later. Starting 200 senders a second did the same.

**Cause.** An origin's shards waited for its lock behind every offer, for up to 2.7 s. The dead origin's 333 senders all came within 0.2 s, and each offer is a call to every origin.
Other senders then heard nothing for 0.4 s, and published again too.

**Fix.** One offer at a time waits for the lock. An origin with over 32 senders tells each how much longer to wait, so that they come over 2.5 s ([the journal](../tournament.md)).

Shards now never wait for the tree, nor for an offer that does, and [the lasting overload](saturated-tournament-does-not-recover.md) had its cause in the tree.

**Open.** Nothing paces first offers, or senders that are not ours. On cores that the origins share with a saturating load, 200 a second still made origins close sessions, and the retries kept the cores saturated.
That was before the tree was mended. An origin still works on all handshakes at once, where an edge takes them in turn. There was no time to give it such a queue.

**Tests.** `Schedules/tournament-faults` in `internal/sim`, and `TestOnlyOneOfACrowdOfOffersWaitsForTheLockThatShardsTake` in `internal/origin`.
`TestKnownIssues/a-crowd-of-senders-stalls-an-origin` starts 24 senders at once on an origin that takes 200 times as long to set one up, and some lose their sessions. It does not show the lasting overload.
