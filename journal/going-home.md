# Going home, and to new edges

**Problem.** After a zone's edges had been replaced one at a time, all of its viewers were in another zone for good. A new edge got only newcomers, and a drain put all sessions on the old edges that were their backups.

**The design.** A drain already had a way to move our clients without a gap: the edge names a keyframe in a CSRC, and the client overlaps a new session. That is all that is used, so pages of 0.7.1 follow it too, and no page polls.

| Question | Answer | The option that lost |
|---|---|---|
| Where is home? | The zone of the first door, kept in the ticket and told to the edge | The client's first door. It would have to ask that one, and only new clients would |
| Who chooses the edge? | Whichever door is asked. It knows an unhurried move by `seen=…:playing`, and takes the emptiest edge at home that welcomes viewers | The edge, which has no room in a CSRC to name one. The usual choice of two at random would need five moves for each that reaches one new edge among ten |
| Who sets the pace? | The receiving edge says in its load how many it would take in 5 s, and the giving edges share that | A fixed share of the giver's viewers, which many givers would add up on one receiver |
| What is a share? | By the seats that an edge has whatever its strain | By the seats in its load. Those fall to an estimate once the edge is half busy, and jump back when it has given viewers away, so it would swing |
| When does it begin? | An edge is a quarter and 1.5 standard deviations short, and has been in service for 20 s without a flaw. It ends within 5% | One threshold, at which viewers who come and go would keep others moving |

In a drain, a session still goes to its backup if that is in the zone and has not had its share. So a rolling restart of three edges makes no new session.

With two zones of two edges and 12 viewers, all were at home 6 s after the last old edge had stopped. Before, none was after 60 s.

**Costs.** The new session's link is unmeasured, so the viewer can get one group of frames on its lowest layer. The old edge has stopped at its keyframe by the time that a move fails, so a viewer who cannot reach its home freezes as in a failover.
Its ticket then makes the zone that it came from its home. We first took the zone of the door that it asked next, but that is a door at home, and the viewer was sent there every 20 s.

**Stock clients** never move for this. Their answer lists all the edges that they will ever check, and they do not select a lower one again.
