# A hidden player did not hear of a stream's end after a failover

State: fixed

Found by: a model tester

**How it showed.** After a failover without migration, a stream that had ended still read `playing` in a hidden player, for 8 s or more.

**Cause.** The new session was paused from its offer on. Without audio, none of its tracks ever carried a packet, and a browser shows the sender reports of no such track. So the page heard no list of streams, and went on with the one that it had. It asked a door only after 15 s, and then every 4 to 8 s.

**Fix.** A paused picture counts as playing only while its session has had some media. A paused session that has had none a second after its offer takes the lowest layer until one frame has come.

**Wrong guess.** I first suspected the slow pace of an old list at the new edge. Twenty runs with a second, visible stream showed no delay.

**What it does not cover.** A stream whose sender is killed stays listed while it may come back, so its paused picture reads `playing` for that long.

**Test.** The last one in `e2e/browser/lines.test.js`. It failed before the change.
