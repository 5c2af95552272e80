# A session that outlives its edge

**Problem.** P5 held only for clients that ask again. A plain WHEP page had no video for good once its edge died. For our own clients, every failover was a whole new join on the survivors.

**State.** It works, behind `--migrate`, which is off. [The manual](../docs/migration.md) says how, and [session-ownership.md](session-ownership.md) has the protocol. [What is left](#what-is-left) is at the end.

## How a client is moved

A prototype tried these on five clients. A cell counts the sessions that still played and sent feedback 63 s after a kill.

| The idle backup | Chromium | Firefox | GStreamer | Pion | libdatachannel |
|---|---|---|---|---|---|
| Has a lower priority, and answers | 3/6 | 0/6 | 0/6 | 0/6 | 0/6 |
| The same, with keepalives | 6/6 | 0/6 | 0/6 | 0/6 | 0/6 |
| Has a higher priority, refuses, and later checks | 6/6 | 3/6 | 0/6 | 0/6 | 0/6 |
| **The same, and takes the controlling role** | 15/15 | 15/15 | 15/15 | 15/15 | 15/15 |
| Takes the dead edge's address, which needs the network's help | 6/6 | 6/6 | 6/6 | 6/6 | 6/6 |

In the product, behind a symmetric NAT with no delay, three runs of each test of `e2e/migration` all passed. The sender could be asked for keyframes. Longest video gaps, in ms:

| | Chromium | Firefox | GStreamer | Pion | libdatachannel |
|---|---|---|---|---|---|
| Kill or pause | 515-589 | 519-636 | 767-965 | 491-591 | 489-592 |
| The paused edge wakes | 74-86 | 63-105 | 52-71 | 49-65 | 48-70 |
| Drain | 69-80 | 57-67 | 289-419 | 51-70 | 51-73 |
| From the answer to `connected` | 137-173 | 69-113 | 141-182 | 206-222 | 11-136 |

One earlier run, with both tests on three cores, had 1.14 s without audio in GStreamer, which is over the test's limit. It was not traced.

**A session cannot return to an edge that it has left.** In the prototype, with one session for each client, the first edge took it back after 12 s. Chromium and GStreamer played on, but the edge was no longer getting
their feedback 38 s later. Pion and libdatachannel failed after 30 and 24 s. Firefox's run showed nothing, since the second takeover did not happen in it. So a session only moves to a later backup.

## Crowds

The headline scenario, three alternating runs on 32 cores. With migration, a third of the viewers were stock clients.

| | Off | On |
|---|---|---|
| Gap p99 at the edge's death, ms | 2,732; 2,069; 4,498 | 1,351; 767; 1,520 |
| Its viewers that made a request | 100% | 0.7%; 0.4%; 0.4% |
| Clean viewers | 87%; 99%; 72% | **71%; 70%; 65%** |
| Gbit/s for each edge core | 8.6; 9.1; 7.7 | 7.7; 8.1; 7.4 |

Most who were not clean had lowered layers: the edges are full there, and the backups' cost counts. Two to four stock clients in each run had their answer from the dying edge and never connected, which breaks P4.
These runs came before migrated stock clients got a moved viewer's room, and the lab's sockets cannot be connected when migration is on. With 1,500 viewers, none of them stock, one run was 100% clean with a gap p99 of 709 ms.

**The cost misses its target of 3%.** Five one-core edges with 800 viewers each used 28.8, 30.6 and 34.2 core-seconds in 9 s, against 26.0, 27.5 and 31.4 without migration. The medians are 11% apart, in much noise.
A profile on a heavily loaded machine, at 400 viewers for each edge, put it at 6% of a core:

| Part | Share of a core |
|---|---|
| Calls: about 40 a second each way, over HTTP/2 and TLS | 4.8% |
| Each session's check at its tick, and its reports | 0.4% |
| Standbys' keepalives | 0.4% |
| The comparison on the send path | 0.04% |

In the simulation, 1,000 seeds of `migrate-chaos`, in which faults of all nodes overlap, kept P1 to P3 and used no index twice.

## Wrong guesses

| Guess | What happened | Now |
|---|---|---|
| A tie-breaker of 0 loses every role conflict | libjuice takes 0 for a missing attribute, and answers 400, so its standbys timed out. With 1 it took control again, and failed 26 s after the migration | 0 on standbys and migrated sessions, where the 400 counts as a sign of life |
| Every client checks the backups | libdatachannel once had checked neither. From its source, it can finish with the first candidate before it has read the next | Its answers list the backups first |
| Each backup can ask for a keyframe as soon as its lease is over | Leases end up to 100 ms apart. One backup's keyframe came too early for another, whose viewers waited for the next: gap p99 2,909 ms | Each waits 130 ms more: 712 ms |
| Feedback follows our own first packet | It was on the last edge's packets, so the wait for a measurement never ended. 9 of 70 `even-out` seeds kept viewers on the lowest layer | Feedback before the first packet is ignored |
| Migration can replace overlapping sessions in a drain | It stops audio for a round trip: 213 and 275 ms on long paths, where overlapping stays under 200. It also uses up a backup | Only clients that cannot overlap migrate in a drain |
| A backup should always claim at once | With too little room, a pause of 0.6 s ended sessions: 56 of 250 `hiccup` seeds failed | Such a backup waits 500 ms more: 0 of 30 |
| Skipping to the next keyframe is never worse than asking again | With groups of 10 s and a sender that ignores requests, a keyframe in the lease's last 400 ms was lost: 20 of 20 `move-while-catching-up` seeds | Our clients' sessions are then ended, and they ask again: 0 of 20 |
| Time alone orders two edges' frames | A drain to a split's trailing side repeated frames | In another publication, the cursor skips the sender's trail |
| An owner that wins the pact learns of it | With only the packets towards it lost, it won and never knew, and later ended the sessions: 12 of 12 stock viewers had no video for good | It first makes sure that it hears the arbiter. Audio can then stop for 0.6 s |
| A drained viewer can begin on the lowest layer, like any that moves | That costs a group of low quality, and one seed in 20 froze for 280 ms | A hand-over passes the link's measured rate on: 0 of 50 |
| Passing runs show that the tap on indexes works | It had no viewer's address, and saw nothing. Removing the jump on purpose showed that | Removing the jump of RTP or of SRTCP fails both seeds tried, and the schedules require that the tap has seen each edge |

## What is left

Before it can be the default, in this order:

1. **A backup and an arbiter that fail together stop a healthy edge's viewers** ([the bug](bugs/backup-and-arbiter-fail-together.md)). The schedule `side-stops` forbids that, and the protocol requires it. One of the two must change.
2. **`overload/kill-one` is worse with migration** ([the bug](bugs/migrations-overflow-a-narrow-path.md)).
3. **The cost.** Send renewals as a few bytes on one standing stream or on the link's UDP socket, and keep calls for descriptions and leases. `backup.Config.Exchange` is the seam. A description is the whole parsed offer, and could be far smaller.
4. **Tickets name the session's first edge.** After a migration, the door avoids the wrong edge, and `replaces=` misses the session. `split-drain` fails some seeds with `-migrate`, probably for that reason.
5. Run the browser tests, the audit, `e2e/field` and the lab's fault scenarios with it. None has been. Many expect a new session after a fault. Our own player has never been migrated in a test.

After that:

- **A rolling restart ends stock clients' sessions** ([the bug](bugs/rolling-restart-uses-up-backups.md)).
- Evening out still ends sessions, and leaves migrated stock clients where they are. `viewer.planMigration` would do it, once a backup's reply says whether it has room for higher layers.
- A migration's keyframe request can wait 2.25 s behind one that only freshened the cache for joiners. Slow slides were not tried.
- Chromium's join waits about 50 ms for each backup's address. Nothing was tried to cut that.
- A backup is chosen without regard to its room, and one without room does not pass the session to the next.
- A fleet of two nodes has no arbiter, and so no backups. An ICE restart drops a session's backups, although it could list new ones.
- Nothing was deleted. Staggered moves and overlapping sessions are still the default path.
