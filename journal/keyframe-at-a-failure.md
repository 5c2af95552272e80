# A keyframe that comes just after an edge has failed

**Problem.** A backup skips all that the failed edge may have sent, which is everything until its lease ended, up to 0.3 s after the failure. If that includes a keyframe, the viewer waits for the next.
With groups of 8 s and an encoder that ignores requests, a stock client froze for 8 s. In `faults/edge-twice`, viewers who were still waiting after one failure lost their keyframe to a second, and froze for 4.5 s.

The backup lacks one fact: whether the edge sent that keyframe. Only a message before the sending can give it that.

| Option | Cost | Verdict |
|---|---|---|
| Every keyframe waits for a renewal | A call and a round trip for each keyframe of each layer. A backup that stalls holds keyframes for 250 ms | Not built. With groups of 2 s the wait is within P5 anyway |
| Each session asks for a lease before a rare keyframe | Two leases for each session, backup and group, at the edge's busiest moment | Not built |
| A closed connection as proof that the edge had stopped | None | Not built: a middlebox can close one, and frames would repeat |
| **A rare keyframe waits for a renewal** (*guarded*) | One call for each pact and keyframe, and a round trip or one tick of delay | Built, for groups over 2.5 s and backups within 15 ms |
| **A session that has waited 0.5 s since a migration promises to tell before it begins** (*parked*) | Two leases, and a round trip before its first frame | Built. A requested keyframe is on one layer only, so the backup must know that no other layer was being sent |

| Schedule | Without its mechanism | With it |
|---|---|---|
| `migrate-at-a-keyframe`, with groups of 4 s | 6 of 20 seeds froze for over 4 s | None |
| `migrate-twice-in-a-group` | 6 of 10 seeds failed | None |
| `migrate-after-asking-again` | 5 of 8 seeds failed | None of 60 |

At first only migrated sessions were parked. In one run of `faults/edge-twice`, some viewers had asked again after the first failure, and 9 starts then took up to 3.4 s.
Such a session is now parked too, if its offer named its last frame in the same publication, and its old session has stopped. The scenario then passed three runs of three.
A session that is under 0.5 s old when its edge fails is not parked yet, and can still lose that keyframe.

The longest freeze with such an encoder hardly changes. An edge that dies just *after* a keyframe still costs a whole group.

**A wrong guess.** At first only senders that are known to ignore requests were guarded. But the origin learns that only when somebody asks, and in a quiet audience the first request is the failover's own. Regular long groups now count too.

## The lease bounds frames, not packets

The lease's time was checked as each batch was sealed. An edge that stalled in the middle of a tick dropped packets that it had already numbered, and if it kept its sessions, their viewers had a hole.
We suspect that behind two flaws on witnesses' wires in `e2e/upgrade` on a starved machine. A schedule of pauses did not reproduce it in four seeds.
Order only needs that the edge sends no frame which *came* after its lease. So the cursors now check that, and the send path no longer reads the clock.
