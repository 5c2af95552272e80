# A zone that is only cut off plays on

**The problem.** Once sessions had [a backup abroad](lost-zones.md), a zone that was cut off with its sender froze for 3.0 s at the median and up to 5.6 s. Release 0.7.1 had no gap there.
The owner had to stop with its term, leave the backup 2 s, and await two receiver reports.

**What made a fix possible.** The two leases guard different things. Indexes must be safe without a clock, and receiver reports can settle those, but slowly. The order of frames has always rested on clocks.
The first design rejected the ICE role because one bit needs a deadline. That rules it out for indexes, but not for frames. And an owner has thousands of indexes left when its term ends.

| Option | Verdict |
|---|---|
| The owner goes on while transport-wide feedback comes, which a nomination would take away | Every backup would have to assume that it had, and skip 1 s more. A lost zone's viewers would then miss the standby sender's first keyframe |
| The same, and the backup learns from a receiver report that it had not | That adds up to 1.5 s to every lost zone. And a viewer that reaches both sides still moves |
| **The owner flips the viewer's ICE role by a deadline, and the backup reads it afterwards** | One round trip to the viewer on each side. A viewer that reaches both sides stays |
| The owner jumps its indexes in place | It would spare the 0.1 s of taking the session over from itself, but the sender would have a second way to jump. Not built |

A check that claims the controlled role with the largest tie-breaker reads the role without changing it: a controlled agent answers 487. `lease/flag_test.go` tries every interleaving, and finds each of four rules broken on purpose.

| What needed care | Now |
|---|---|
| A standby's keepalive gave the viewer the controlling role back, which would lower the flag under the owner | Standbys use the neutral check |
| **A wrong guess:** that check is neutral for every client. libjuice compares the wrong tie-breaker, took control, and failed 26 s after a migration | libdatachannel has no flag, and gets the old check |
| A flag that is up anyway would keep the backups from a lost zone's viewer. Firefox changes its role only once | A lease has the flag read only after the owner has seen it down |
| A zone that can send but not hear would raise flags, and never go on | The owner must have heard both its viewer and a sender since the cut |
| An owner whose backup has died would raise every flag | It first leaves the arbiters their two round trips |
| A lease may have only 2,048 packets left, which is 3 s at 6 Mbit/s | Flagged sessions renew at 4,096, so they send half as many leases again |
| The jump after an appeal needs a keyframe | The owner sends up to the next one, and takes the session over from itself exactly there |

## Figures

With real processes, the longest gaps in the video of a zone whose calls were cut for 8 s were these. They are single runs on a busy machine, and a second had 266 and 165 ms for the browsers.

| | Chromium | Firefox | GStreamer |
|---|---|---|---|
| Before | 3.2 s | 3.2 and 5.3 s | 5.6 s |
| After | 68 ms | 85 ms | 140 ms |

The schedules `zone-is-cut-off*` now hold stock players and our own clients to 0.6 s during the cut. The median gap in `zone-is-lost` is 0.62 s, although the backup now reads the flag first.

**What is left** is in [the bug](bugs/a-cut-off-zone-loses-its-pacts.md). A player that echoes no sender report has no second register that the owner could write, so nothing can settle its indexes without a clock. Its flag is not raised, since it is better off at a backup that reaches it.
