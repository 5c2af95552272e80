# Behind a deep queue, catching up kept the fleet dark

Ids: core-9

State: fixed

Found by: a model tester (core)

**How it showed.** An origin's uplink had 40% to spare and a queue of 1 s. After a short cut, viewers stayed dark for a further 5 to 13 s, and the relays lost their links again and again.

**Cause.** Only loss slowed a child's requests, and a deep queue loses nothing. Chunks that were still queued were asked for again. The beats behind them came too late, the link was dropped, and the next began afresh.

**Fix.** A child bounds the answers that it awaits (`tree/repair_window.go`), and waits out the queue before it asks again. Once a queue has stood, the bound starts low, also on later links to that parent.

**Tried.** At first each link measured its own least round trip. After a cut of 1 s the gap was still 4.2 s: the origin fed the old links too for a moment, and the new ones took that queue for a long path.
The measurement now outlasts the link, and the gap was 0.6 to 1.6 s.

**Cost.** For 30 s after such a queue, catching up over a long link takes some round trips more. On a long link the first try can still fill the queue.

**Tests.** `TestCatchingUpDoesNotFillADeepQueue`, `TestALinkThatBeginsBehindAQueueIsNotTakenForALongOne`.
