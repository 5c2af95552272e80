# A crowd that asked again kept the fleet down, and was sent to the tree

State: fixed

Found by: `scale/breadth` with 400,000 viewers on 46529776, traced by a model tester

**How it showed.** Once a fleet was saturated, its viewers sent 100,000 to 550,000 offers a second for as long as the run lasted. 47,123 of the refusals on record came from the doors of relays and origins. Their machines saturated, and the edges had no feed for about 20 s.

**Cause.** There were two.

1. A client's slowest pace was one offer in 2.5 s. At 3.3 ms of a door for each, that costs a fleet as much as the crowd's video does.
2. Origins and relays were spared only zone by zone, in zones with four edges. Where each machine is a zone, or the tree has zones of its own, every one of them was listed.

**Fix.** A viewer backs off once offers have failed slowly for 8 s, or its sessions have failed to connect for as long. The pause grows with the length of the trouble, to 10 s after a failure. Doors are now counted over the whole fleet, and a viewer is told of the tree's only if the others are too few.

**Options.** Slowing every retry would have been simpler. But a refusal that comes at once shows that its door has time, and viewers of a fleet whose edges or origins were all down must resume within 5 s of their return. So only slow failures count, which limits itself: a crowd that saturates a door makes its own answers late.
A first form began after 5 s, and left fewer offers in an outage of 20 s than `TestSilentDoorsAreSoonAskedLessOften` requires.
A second form counted every slow refusal. Viewers who waited for a start beside a silent zone are told `unavailable` slowly, and missed that start in 5 of 8 seeds of `side-dies`. So only silence and a late `busy` count, and any other reason ends the back-off.
Senders keep their pace, since an audience waits for each. So this does nothing for [a crowd of senders](senders-crowd-stalls-origins.md).

We first spared the tree in small zones too. Their viewers then had no other door at home, and those of `home-after-a-lost-zone` made three offers where two are allowed, in 10 of 16 seeds. So a zone with edges but under four such doors still lists its own relays and origins, to its own viewers only.

**Cost.** A viewer whose own network drops everything for 30 s or more can take about 12 s to return after that, where it took 2.5 to 4 s.

**Tests.** The last cases of `web/test/retry.json`, for both clients, and `TestACrowdIsSentToTheTreeOnlyWhereNoOtherDoorsWillDo`. Three older cases now describe a sender, with the same times.
