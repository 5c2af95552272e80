# The lab holds P5 to its strict reading, and taps packet indexes

## The problem

Any true refusal stopped P5's clock. A fleet that admitted a dead edge's viewers slowly, and truly said `busy` or `queued`, kept P5 for any length of time.
So did one whose `Retry-After` kept them away long after there was room. Migration added three more ways to cheat: list no backups, pass a stall off as a failover, or reuse a packet index.

## A reason does not keep P5

The clock now stands still only while the viewer has a true refusal **and** the record shows that no healthy edge has room for its lowest layers. [The manual](../docs/contributing/lab.md#exceptions-to-p5) has the rule.

| Option | Result |
|---|---|
| Go by the reason's name, so that only `full` counts | A server picks its own words, and handshakes fill a core as viewers do. Not built |
| Go by room alone | Without stated seats, an edge's size is the most that it was seen to hold. A fleet that resumed nobody would look full. Not built |
| **Both, whichever ends first** | Chosen. It can never excuse what the old rule did not |

Two tests tell a full edge from a slow one. An edge that later holds a ninth more viewers had room. A link that is full of higher layers has room too, since the edge can lower them.

These are still lenient:

- A modelled path or a processor counts as full by its measured load. The record does not say what lower layers would save there.
- A restarted edge counts as healthy only after 10 s. In `overload/kill-one` it serves again after about 1 s, and 26 of 31 waits over 5 s were excused in one run.

## Clients that never ask again

P5 holds for such a client if its session is on UDP and a listed backup survives. The server writes that list, so it must gain nothing by lying.
A made-up backup suffers no fault, and so counts as surviving. An empty list, or the edge's own name, leaves the session uncovered, and over 1% of those fail the run.
With `migrate: true` our own clients count too, since their requests would otherwise hide missing backups.

A migration on a healthy edge used to count as a move, which has 5 s. It is the fleet's own choice, so it now has P6's 3 s.

## The tap

`check.IndexTap` sees each datagram before the lab's cuts and losses. It keeps 16 bits of the authentication tag for each of an SSRC's last 32,768 indexes, so it needs no key and no code of the server's.
A reuse breaks P1, because a scenario can lift a threshold but not a promise. It misses one single reuse in 65,536, one further back than that window, and one in an unjudged viewer's session.

A short ring of tags was considered, to save memory. A woken edge is over 9,000 indexes behind its backup, so the ring would have had to guess. The window costs two bytes a packet, and 64 kB an SSRC at most.

| Cores used by 400 viewers of the mix | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| The first release's lab | 0.91 | 0.86 | 0.95 |
| Without the tap | 0.91 | 0.86 | 1.04 |
| With it | 0.94 | 0.99 | 1.08 |

## Evidence

- `failover_test.go` and `indexes_test.go` judge records that cheat. Nine rules were broken in turn, and a test failed each time.
- A real fleet whose backups did not skip ahead in their indexes broke P1 5,584 times with 20 viewers.
- `faults/edge-migrate` with 40 viewers: all sessions covered, no request, and gaps of at most 0.61 s in video and 0.44 s in audio.
- Four saved records of `overload/kill-one` and `overload/stated-kill-one` have no violation of P5 under either reading.

**A wrong guess.** Three scenarios of 150 viewers at once do not fit three busy cores, nor eight on eight. Those runs were void. Two of 40 viewers do fit.
