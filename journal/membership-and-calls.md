# Membership, and calls between nodes

**Problem.** Nodes must find each other and pass offers on, with no master, no disk and one shared secret. A consensus group
was dropped at the outset: with two origins, losing one would stop publishing.

## Gossip only says who exists

memberlist forgets a node that it cannot reach. If gossip alone is blocked, that would take away an edge's parents and a
door's edges while both work. So we keep the absent for an hour, and for ever on a node that hears nobody. Links and calls
find out for themselves who is alive.

## Starting a fleet at once

| Joining | `up` with 100 nodes, until all are ready and know each other |
|---|---|
| Try seeds until one answers; swap lists with a node that knows fewer members (commit 4d17aa0) | 24.5 s, one run |
| **Call on all seeds; swap lists with a node whose digest differs** | 2.8, 3.1 and 3.1 s |

All runs shared 32 busy cores with other work. Our reading of the slow run, which we did not trace: seeds that start
together can answer each other first, and form an island that only the occasional call on a seed reunites.

The digest rides on memberlist's probe answers, so it costs 8 bytes a second. It also mends a case that memberlist leaves for
half a minute: a seed with no `--join` of its own, restarted before anyone noticed its death. Lost members are called on about
once a second by the fleet as a whole. A node that had been cut off for 15 s in a network namespace was back within a second.

## Calls

Each secret yields one Ed25519 key, and both ends of a TLS 1.3 connection must prove that they hold an accepted one. That
needs no authority and no clock, and only the standard library. HTTP/2 puts all of a door's calls to a node on one
connection, and a call that times out does not cost the connection.

Processor time for one forwarded 21 kB offer, three alternating runs of 2,000, on a busy machine:

| Encoding | At the door, µs | At the edge, µs |
|---|---|---|
| JSON (commit 4d17aa0) | 1,805, 1,665, 1,875 | 2,410, 2,205, 2,475 |
| **MessagePack, and a pooled read buffer** | 1,675, 1,425, 1,570 | 2,115, 1,795, 2,010 |

The gain is 13% at the door and 17% at the edge, by the medians. The library was already there for
memberlist. What remains at the door is spread over system calls, scheduling, garbage collection and the two JWTs.
