# A drain beside a full backup ends sessions that a crash would keep

State: partly fixed

Found by: a model tester, on real processes.

**How it showed.** One of two full edges was drained and started again. In the simulation, 6 of its 8 stock players had no video for good. After a kill, all were back.

**Cause.** A hand-over needed a seat at the backup, and the drain said goodbye after 3 s without one. After a crash, the session waits there for up to 25 s, and goes back to its edge.

**Fix.** After those 3 s, a drain hands a stock player's session to a full backup, where it waits in the same way.

**Cost.** Such a drain takes up to 5 s longer. If the edge does not return and no seat comes free, the player gets its goodbye up to 25 s later than it did. A model tester measured that (drains-2): with two full edges and a new empty one, 6 of 8 stock players had neither picture nor goodbye for 25.4 s, where a page could have reconnected at once.

**Test.** The schedule `restart-beside-a-full-backup`. No test is expected to fail on that wait.
