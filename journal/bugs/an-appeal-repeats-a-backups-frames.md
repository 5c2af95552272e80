# An edge that had won an appeal repeated its backup's frames

State: partly fixed

Found by: `scale/zone` with 500,000 viewers, in which about 35 stock players decoded frames again

**How it showed.** A viewer went from a starved edge to its backup, and back within 2 s. The first edge then began at a keyframe that the backup had sent. Its indexes were the higher ones, so no replay window dropped them.

**Cause.** A backup sent at once if it had *won* within 2 s of the end of the owner's term, since the owner waits that long before it appeals. That fails in three ways when queues hold seconds.

- The nomination can take seconds more to reach the viewer, who meanwhile backs the owner.
- The two edges do not agree on when the term ended. The owner counts from the sending of a renewal, and the backup from its arrival. That order is safe for a lease, and unsafe for this.
- A backup that did wait for a report gave up after 1.5 s.

**Fix.** Time since the term's end no longer counts. The owner appeals only 1 s after it has seen [the flag](../cut-off-zones.md) up. A backup whose nomination is answered within 0.7 s of asking for the flag, and finding it down, therefore has the viewer's reports before any appeal can arrive.
Both times are measured on one edge each, and a queue only makes them safer. Any other backup waits for a report without an appeal in it, for up to 8 s.

`congested-zone-appeals` repeated frames in at least 4 of 16 seeds before, and in none of 122 after.

**What is left.**

- An appeal can begin while a nomination is in a queue of over a second. The backup then has the viewer's reports, and the appeal in them keeps it on probation. The session ends, at once or after 8,192 packets.
  The owner could tell the backup that it has given up, once calls get through. That was not built. `TestKnownIssues/an-appeal-crosses-a-nomination` is expected to fail.
- A stock player had no picture after the congestion in 6 of 200 seeds of `congested-unevenly`, and in 1 of 37 of `congested-fleet`. In those that were traced, a backup won a pact without the session's latest lease, which was still in a queue.
  It then has nothing to take over, and the owner cannot know that. That has since been [fixed](pact-won-without-a-lease.md).
  Entering only pacts that the backup has answered gained nothing: 9 of 200.
- Three other causes took that schedule from 6 of 87. An owner gave up just after raising its flag late, since its patience counted from long before. A backup that had found the flag down gave a second reading only 2 s.
  And a session that was playing entered a pact whose term had run out.
- The bound of 8 s is for a viewer that reports on nothing after a long silence. A repeat would need that, an owner that won and has not resumed by then, and a flag that the backup could not use.
