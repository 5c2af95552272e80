# A zone's only other edge drops sessions that would fit it 2 s later

Ids: N15 of f187c207

State: fixed

**How it showed.** `scale/lost-machines` has two edges in each zone. When one with about 920 viewers lost power, the other took over 300, passed 400 on to the other zone, and dropped 220 of our own clients as
`queued: the edge's path is booked`. They asked again, and were all seated at that same edge. Their gap was up to 2.9 s, which keeps P5 but misses the threshold of 2.5 s.
Before backups passed sessions on, 479 were dropped and the gap was 3.7 s. In namespaces, with no delay between the zones, none was dropped.

**Causes.** The schedule `migrate-past-a-booked-neighbour` has that layout. It showed the first two of these, and reading the code the third. All the waits counted from the end of the lease, and assumed that the takeover began then.

| Cause | Change | Failing seeds after it |
|---|---|---|
| | None | 3 of 6 |
| A paused edge's sessions are taken over 0.7 s after the lease's end, and our clients' sessions waited only 0.75 s for a turn | They wait 1.4 s. Turns take that long only for streams of few packets, whose viewers bear a longer silence | 7 of 16, all after cuts |
| A first backup that cannot carry the sessions lets the second win them. That one's 150 ms for a turn had passed already, so it passed most of them back, and the first dropped them | An edge with room never passes a session to an earlier backup | 1 of 24 |
| A session could be passed on from 150 ms, and was dropped at 200 ms if the path was booked. The tries are over 50 ms apart | It is not dropped while a later backup has room, within the same 1.4 s | No seed showed it |

In the last failing seed, 69 sessions came to one second backup whose stated path could book 66. That is the ledger's rule, so the new schedule was given 13% fewer viewers.
[On real machines](../lost-machines.md) the scenario then passed. The gap's p99 was 2.3 s, and 10% of the dead edges' viewers asked again, where 27% had.

**The rest.** If no other backup had room either, sessions that fitted only once layers had been lowered were still dropped: about 20 of 90 in a fleet of two edges.
Migrations may now [book the others' higher layers](../meeting-a-shortage.md). The schedule is `one-busy-neighbour`, and must pass.

**Not done.** Counting the waits from each takeover would let a session pass back and forth without end between two edges whose paths are booked.
