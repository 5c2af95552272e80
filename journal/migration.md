# A session that outlives its edge

**Problem.** P5 held only for clients that ask again. A plain WHEP page had no video for good once its edge died. For our own clients, every failover was a whole new join on the survivors.

**State.** It is on by default. [The manual](../docs/watch/migration.md) says what it does. [session-ownership.md](session-ownership.md) and [arbiters.md](arbiters.md) have the protocol, [returning-sessions.md](returning-sessions.md) rolling restarts,
[backup-cost.md](backup-cost.md) the cost, and [exact-hand-over.md](exact-hand-over.md) drains. The first three sections below describe the first version, which was off by default.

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

## Making it the default

**Tickets.** A ticket named the session's first edge. So a viewer who had migrated and was then drained avoided the wrong edge, and in `overload/kill-one` over 100 were sent back to the edge that they were leaving.

| Option | Verdict |
|---|---|
| The door asks the backups who has the session | Used for `replaces=`, where the session lives and any client must keep its seat. For a failover it would add calls to a rush, and wait for a dead edge |
| The client names its edge with `from=`, which must be one of the ticket's backups | Used for the rest. `split-drain` went from 4 failing seeds of 20 to none |
| A header that maps addresses to names | Not built: a proxy that rewrites candidates would break it. The candidate's foundation gives the edge's place in the URL |

**Our clients' patience.** They asked again after 600 ms, and a backup may wait 900 ms for an edge that has stalled before. `Spillway-Stagger` now begins at 500 ms if the session has backups.
That costs a session whose backups have gone since: 1.55 s in Chromium, against 1.0 to 1.2 s before.

**The clients of 0.6.0** get no backups. From its source, that Go client would play a backup's media and send its feedback to the dead edge. Its lab, against this fleet with 100 viewers, passed `faults/drain` (gap p99 338 ms) and `faults/edge-kill` (1,103 ms).

**Chromium's join.** It checks one pair every 48 ms, the backups first.

| Option | From the answer to `connected` | Verdict |
|---|---|---|
| Backups of higher priority | 137 to 173 ms | Kept for plain pages |
| Backups of lower priority, for Chromium alone | 29, 72, 80 and 136 ms | A kill and a drain worked. But it reported `failed` when a paused edge woke, and in a rolling restart |
| Backups with `network-cost 900`, which their own checks would later set to 0 | 65 ms | The session was never covered, in one run. Chromium probably prunes the dearer pairs before it has checked them |
| The page adds the backups once ICE has connected | Not measured | Used in our player. Its first picture at a 40 ms round trip went from 467 to 313 ms (medians of 10, on a machine whose load varied) |

**Joiners' keyframe requests.** Any request shuts the gate for 2.25 s, and nobody knows that an edge will die a second later. So a failover never waits only if joiners never ask.

| A joiner asks once the group is | The gate is shut, with steady joins | A joiner catches up for at most |
|---|---|---|
| 3 s old, as before | 75% of the time | 1.5 s |
| **10 s old** | 22% | 5 s |
| Too long for the cache | 3 to 7% | 17 to 34 s, which breaks P6 |

Those figures are worked out. In `migrate-after-a-join` the gap was 1.4 to 1.8 s in four seeds of four, and is now under 1 s in all 20. A joiner who rises to another layer still asks at 3 s.

**What the audit found.** A viewer without transport-cc stayed on its lowest layer for 10 s after a failover. Its first receiver report counts the jump of 9,292 as loss, so that report is now passed over.

**What the lab's scenarios found.** In `faults/sender-habits`, a keyframe of a sender with groups of 8 s came 11 ms after the kill. Only viewers whose main picture that was asked again, and the rest froze it for 8 s. Now any stream counts, and the backup does not take such a session of our clients at all.

**The headline,** with five edges of one shard on eight shared cores, one run each:

| | 1,500 viewers, a lease of 400 ms | 2,500 viewers, a third of them stock, a lease of 300 ms |
|---|---|---|
| Video gap p99 | 1,336 ms | 1,189 ms |
| Audio gap p99 | 568 ms | 419 ms |
| The dead edge's viewers who made a request | 0.4% | 0.7% |
| Those who were joining as it died | 2 of 252 | 4 of 424, one of them a stock client, which broke P4 |
| First frame p99 in the surge | 414 ms | 412 ms |
| Clean viewers | 100% | 99.96% |

In the second run, migrated viewers had a median of 584 ms, but ten took 1.1 to 1.2 s. Their edge had used most of its lease, so the numbers jumped by under 4,096, and the Go client waited 700 ms for that hole. It now gives up any of over 1,000.
That run, repeated, had a video gap p99 of 658 ms and an audio gap p99 of 477 ms, and 0.2% made a request. Two stock clients that were joining got no more video, which broke P4 and P5.
Those who were joining are about 1%, so they can decide the p99. Audio waits up to 100 ms beyond the lease, until a beat proves that the origin has had a later frame.

## What is left

- [An edge that dies during a handshake](bugs/edge-dies-in-a-handshake.md) leaves a stock client with nothing.
- If the sender restarts as the edge dies, the backup skips the default trail of 2.5 s, though no second sender was there. The audit saw 4.9 s without video. The edge would need the fact that the old publication had ended.
- Evening out can migrate a session only to a backup, and the emptiest edge is often a new one. Our clients then open a second session, and stock clients stay.

## Several failures in a row

Three scenarios had passed without migration, and failed with it.

| Scenario | Cause | Change |
|---|---|---|
| `faults/edge-third-lost` | A fifth of the sessions lost their edge and their first backup | [The second backup](second-backup.md) |
| `faults/edge-twice`: 80% covered | Our clients' sessions used up their higher edges, and never got new ones | They go on at a lower edge too, and are then asked to overlap with a new session, within 4 s. So, later, is one that cannot be taken over again |
| The same: P4 | A second failure cost the keyframe for which viewers were waiting | [Parked cursors](keyframe-at-a-failure.md). And a client that has had no video since a migration does not wait out its stagger |
| `faults/full-and-cut`: 50% covered | Half of its viewers are on TCP, which cannot migrate | The judge's share leaves out viewers who ask again and are on TCP, or whose whole fleet died. So `lost-timeline` and `all-edges-killed` have that threshold again |

`faults/edge-twice` passed once with these, and failed P4 in the two latest runs, for 12 and 4 of about 4,700 starts, which took up to 4.0 s in those that we read. All sessions were covered.
Those viewers had come to an edge that was then cut from them, and asked again only after 1.1 s. Probably they were there in the interim, where their ICE path does not change, so they kept their stagger.

A run on ten machines showed three more faults. A backup with room dropped our clients' sessions if their turn had not come in 200 ms, although they wait 1.1 s. A backup that passed a session on never stood by for it again.
And an overloaded backup shed the stock clients that had just migrated, since they were its newest. It now takes other newcomers first.

Renewing as soon as another edge had room renewed sessions just as their awaited edge came back. The keyframes for that shut the gate before the next failure, in 3 of 20 seeds of `twin-leaves`. The edge's own room now counts too. Without any, the session waits for its hand-over.

**A wrong guess.** Dropping the stagger at the nomination made our clients ask again after every takeover from a paused edge, since they had by then been silent for over 600 ms. The nomination now counts as a sign of life.

`faults/edge-twice` then found an older fault. A session that had been told to overlap with a new one kept its backups. When its edge died, both sessions migrated, and both sent the same frames. It is now withdrawn from its backups when it is told.

In four of six runs of the headline, one stock client that had joined just before the kill got no more video. We kept no record, but it was the same viewer each time, and its seeded loss would explain that.
A backup whose one check from the viewer is lost has no path to it, and gave the session up. It now passes the session to the other backup. A standby also waits 4 s for its first check, where it waited 1.5 s, since the next comes after 2.5 s. `migrate-past-a-lost-check` shows both.

## The headline at 1,000 viewers a core

`tidewater` cut to 48 s, with a third of its 5,000 viewers as stock clients, in three alternating runs on 32 AMD EPYC cores. The host took much time from the starred runs.

| | One backup's leases | Both backups' leases, and other work on the edge |
|---|---|---|
| Video gap p99, ms | 1,358; 718; 1,392* | 777; 1,423*; 1,407 |
| Audio gap p99, ms | 694; 572; 921* | 707; 968*; 803 |
| Made a request | 0.59%; 0.59%; 0.48%* | 0.48%; 1.19%*; 0.24% |
| First frame p99 in the surge, ms | 2,891; 431; 9,442* | 455; 9,179*; 621 |
| Added delay p99, ms | 253; 124; 245* | 119; 255*; 219 |

So the targets of 1 s and 0.5 s are missed at that load. The video's gap is over 1 s in just those runs whose survivors fell over 200 ms behind. The audio's was not traced.
