# A zone that is cut off loses its pacts with the others

State: partly fixed

Found by: the design of [lost zones](../lost-zones.md)

**How it shows.** Release 0.7.1 kept both backups at home, so a zone that was cut off with a sender played on without a gap. Its edges now stop until it is decided who goes on.

| The viewers reach | The other zones have a sender | Stock players |
|---|---|---|
| Both sides | Yes | Go to the other zone, within 3 s |
| Only their zone | Either way | Go on after an appeal, in 3 to 7 s. A player that cannot hear one loses its session |
| Both sides | No | Go on after an appeal likewise. A player that cannot hear one goes to the other zone, and has no video until the cut heals |

**Cause.** No node outside can tell a lost zone from one that is cut off, and only one edge may use a session's next indexes.

**The fix of the last row.** At first all stock players there went dark until the heal. A backup now takes a witnessed session over only once it has a sender (`standby/unfed.go`).
It stays a standby meanwhile, so the owner's next pact ends the wait and needs no new message. On real processes, 18 Pion players went on after at most 5.3 s of a cut of 12 s.

| Not chosen | Why |
|---|---|
| Taking over as soon as the stream is back | That is just as the cut heals, and the nomination would take the viewer's feedback from the owner |
| Going by the cascade's suspicion of a split | It comes only after the loads have lapsed, and the backup must decide within 1.5 s |
| Appeals for sessions of several streams | Which stream is the main one changes, so the two edges could go by different SSRCs. With a fixed one, a real loss of that stream's sender would end the session with its probation |

**The fix of the freeze** is [the flag](../cut-off-zones.md). The table above now holds only for sessions whose flag cannot be raised.

**What is left.**

- The freeze of those sessions. That includes all of a zone whose own sender only stands by as the cut begins. The owner leaves the backup 2 s, and then needs two reports. It used to wait for a new keyframe too, and now takes a cached one.
  In 20 seeds that took the median from 3.5 to 3.0 s, and the longest from 5.4 to 4.3 s. In 200 seeds the longest was 5.6 s, and 4.0 s with one sender.
- Sessions of several streams, and players that echo no sender report, have no appeal.
- A sender that first appears on the far side after 1.5 s, while the cut lasts, has the backup nominate itself. It then sees the appeal and sends nothing, but the viewer's feedback may not return to the owner. This was not run.
- If a zone is really lost with the only sender, nobody answers its players' consent checks until a sender is back. If the zone comes back first, they wait 4.25 s longer.

**Looked at again, and not built.**

| Option | Why not |
|---|---|
| Both backups at home for a client that can hear no appeal, as in release 0.7.1 | It would then go dark with its zone, which we take to be commoner than a cut with a sender inside. `--zone-only` makes that choice. Pion's offer also does not say whether the program reads its RTCP |
| The flag alone for such a client | The nomination writes the same bit, and no ICE check reads and writes it in one step. So nothing settles the indexes without a clock, and the owner would have to stop with its lease of packets |
| Appeals on several streams: the owner needs a backing report on every video SSRC, and the backup on any one | That seems safe, by the same argument for each SSRC. But the owner loses if one stream's sender is beyond the cut, and the jump needs a keyframe of each stream. It needs the exhaustive check first |

**Tests.** The schedules `zone-is-cut-off`, `zone-is-cut-off-with-its-viewers`, `zone-is-cut-off-with-the-only-sender` and `zone-is-lost-with-the-only-sender`. Those that end in `-unflagged` lose the checks that raise the flag.
