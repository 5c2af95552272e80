# Adjacent releases share a fleet

## The problem

Links, calls and gossip each demanded an equal version. Link items had no length, so one unknown tag spoiled a whole beat. A node-by-node upgrade across a
change of protocol took every viewer's video for 17 to 29 s, and the manual prescribed a second fleet.

## The design

[docs/compatibility.md](../docs/contributing/compatibility.md) has the rules. These were the choices. The rejected ones were reasoned about, and not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Format | Positional varints, in groups with a length | A tag for each field, as in Protocol Buffers, would add a byte to each of an offer's 35 fields, most of which take one or two |
| What makes a switch safe | Each link message states its version, and is read in that or not at all | Trusting that all nodes switch together. A paused node wakes with an old member list, and gossip has no common moment |
| Who decides | Each node, from its member list and from all that it hears | A stored cluster version, as in etcd. It needs a master and a disk, and makes a roll-back a separate procedure |
| Per link or per fleet | Per fleet | Negotiating on each link cannot turn on a rule that involves three nodes, such as an election |
| Going back | At the first word from an older node | Waiting for gossip. A node that was rolled back could not be fed until then, or ever if gossip is blocked |
| Chunks | They only gain fields | A stamp. After a roll-back, the caches would hold groups that the old node cannot read, and some encoders make no other |
| A lost member | Keeps a new version off, and keeps nobody out | Counting it as the oldest possible would switch the whole fleet at each edge's death |
| Who is admitted | A node with a version that all live members have | Overlap with the admitting node alone. With three releases, one stray old node would drag the middle one down and cut off the newest |

Relays pass on unknown fields in chunks, in a sender's description and in an edge's load. Those are the three things that they carry without judging them.
They drop unknown items, since they could neither merge nor age them.

## Cost

A message gains four bytes, and an item one to five. Chunks are unchanged. `BenchmarkRelay` with ten children, five alternating runs, in % of a core for each child:

| | Median | Range |
|---|---|---|
| Before | 0.89 | 0.81 to 0.92 |
| After | 0.87 | 0.84 to 0.89 |

## What the tests found

- **Voters that were restarted back to back granted no permit for 33 s** ([the bug](bugs/voters-restarted-in-a-row.md)). With three voters named by hand, 60 seeds passed, and I nearly concluded that a drain was slow enough. With all five, 9 of 60 failed.
- **An origin of the wrong release was refused by all, and still called itself ready.** The first fix looked for a node that had met nobody, and changed nothing: gossip's probes are answered whatever the version. It now goes by the greeting that comes with a member list.
- **Stock viewers lost their second stream for up to 1.8 s in each drain,** while a hand-over waited for a keyframe. Hand-overs between any two frames ended that.
- With every node writing its newest version from the start, all five `upgrade-*` schedules fail. So they do test the agreement.

## Limits

- A node that restarts while a node of the wrong release is running may hear that one first, and then refuses the members that do not fit with it. This was not seen in a run.
- An old door calls a reason that it does not know `unavailable`. A reason after which a client must not ask again needs a new version.
- No real pair of releases exists yet. `e2e/upgrade` builds one with an overlay. Its `-previous` path was run between two commits of this release.
- The hashes that rank relays are not recorded. Two releases that ranked them differently would refuse some links to each other.
