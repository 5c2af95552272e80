# Requests for repairs swamped the sender's uplink

Ids: media-1

State: fixed

Found by: a model tester (media)

**How it showed.** An outage of 1 s lost 338 packets, drew up to 9,400 requests, and stopped the picture for up to 9.4 s.

**Cause.** Every hole was asked for each round trip, without a limit, and the round trip ignored the queue that the repairs made.

**Fix.** `assemble/budget.go`. Each packet that arrives earns half a request, up to 250 ms of the track. Holes that cannot all be asked for are given up after 40 ms. Retries wait for the repairs before them, and
for a queue that a repeated repair has shown. If a large round of repairs pushes out new packets, nothing is asked for during 1.5 s. Losses within a keyframe's burst are asked for beyond the budget,
or a sender that overflows a queue with each keyframe would never be seen. The script's outage now draws no request, and the picture stands for 1.2 s.

**Tries that failed.** The budget alone left gaps of 3.8 to 7.8 s on an uplink of 3.2 Mbit/s with a 200 ms queue, after an outage of 150 ms: the first round filled the queue, and the holes went round.
Not asking while the chain was broken changed nothing. The rest of 1.5 s brought it to 2.1 s.

**Cost.** An outage of over 250 ms costs the rest of its group, unless the uplink has room ([budget-blind-to-room.md](budget-blind-to-room.md)). On an uplink with about a tenth to spare and a short queue, the first round can still cost
one more group than no repair (2.1 s against 0.9 s in that case). Nothing shows that in advance; with a longer queue the same round saves the group.

**Test.** `budget_test.go` in `internal/media/assemble`.
