# Lists of sessions lack those that are migrating

State: fixed

Found by: two model testers, on real processes (tickets-5, ledger-6)

**How it showed.** In every drain, walks through `/sessions` with an empty `unreached` lacked sessions that played throughout.

**Cause.** The old edge dropped a session at once, and the new one listed it only after its next observation, up to 450 ms later. Besides, edges are not asked at one instant, so the new one can be asked before a migration and the old one after it.

**Fix.** An edge lists a session from its arrival, and for 5 s after it has left, which outlasts a call. The node that gathers keeps the entry with the most migrations. If a session ends soon after it came, the new edge says so, and the old one's entry is dropped.

**Cost.** An edge keeps a departed viewer's memory for 5 s. If the new edge fails to resume a session, or is of 0.8.0, an ended session can be listed for those 5 s. `total` is exact for a list of one page. For more it is the edges' sum, which can be off by the sessions that are migrating.

**Test.** The schedule `live-answers`.
