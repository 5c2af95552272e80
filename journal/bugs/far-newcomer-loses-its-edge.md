# A distant newcomer whose edge failed in the handshake waited 3.5 s

State: fixed

Found by: the lab's `faults/slowest-failovers`

**How it showed.** P4 was broken for 1 of 6,836 viewers in one run, and for 7 of 11,961 in another. All had a round trip of 180 ms, and were admitted 0.15 to 0.5 s before their edge was paused or cut. Their first frames took 3.45 to 3.8 s.

| Step | Time |
|---|---|
| The offer, and the checks that the edge still answered | 0.4 to 0.7 s |
| The silence that a browser's handshake must bear | 1.5 s |
| The Go client asks the same door first, which is probably the failed node | 0.45 s |
| A new connection, a preflight and the offer at another door | 0.55 s |
| The handshake and the first frame | 0.65 s |

**Fix.** The Go client asks another door first if the edge had answered a check, as the player did already. By the table, that alone leaves 3.0 to 3.3 s.
So both clients also begin the search up to three round trips before the silence ends, but never before the browser's next check has left.
An edge that is alive then answers before any door can, and the search is called off.

**A try that was dropped.** A lead of up to 750 ms, whatever the checks, also passed the scenario. But a page cannot know of the silence before its next check, and a near door could have taken a viewer from an edge that was only slow.

**Cost.** A viewer more than 83 ms away whose handshake takes over a second makes a needless offer at each check.

**After it,** the second run's seed broke no promise.

Two later runs were void, and had such viewers at up to 3.3 s: see [the next record](moved-again-before-a-slow-keyframe.md).

**Not reproduced at first.** Earlier runs had viewers who were admitted elsewhere, got no video for 3 s, and asked again. Six runs showed none, with side streams down to 0.5 frames a second, origins that had just failed, and once with `no_migration`.
The lab held at most 8,005 open files for 3,500 viewers at once, and that did not grow as 11,961 came and went.

**Tests.** `TestABrowserSeeksAnotherEdgeWhileItsHandshakeIsSilent` in `client/viewer`, and `connection.test.js`.
