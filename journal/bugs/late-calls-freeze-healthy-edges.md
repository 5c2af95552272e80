# Late calls freeze healthy edges, again and again

State: partly fixed

Found by: a model's review of the feedback loops, in the simulation, after `scale/breadth` had collapsed.

**How it showed.** With calls between nodes 400 ms late for 15 s, every viewer was frozen for about 9 s, although media and feeds were untouched.

**Cause.** A term of 300 ms must outlast two calls. An owner that had then won its pact judged the backup by its shortest round trip ever, and enrolled every session with it again 1.25 s later.
The backup also scanned all its replicas for each silent owner in each step, under the lock with which it grants renewals, and kept watching every owner that it had ever had.

**Fix.** [The term follows the risk, and a failed pact rests](../term-follows-the-risk.md), which has the figures. The shortest round trip is that of the last 15 to 30 s.
A late call that carried introductions is followed by a bare renewal. A backup counts a silent owner's own replicas once, and keeps only the last pact and serial of an owner that has gone.

In three zones, an edge whose calls were all late also raised its flags and asked our clients for new sessions, which were slower than its verdicts. An edge that waits for its backup at home too now leaves the verdicts their time first.

**Cost.** A busy edge's viewers wait 0.7 s longer for audio when it dies, and [0.9 s longer for video](backups-miss-a-movers-keyframe.md). Sessions have no backup while its pact rests.

**What is left.**

- A quiet edge still freezes once, for the first late calls. `TestKnownIssues/first-late-calls-freeze-quiet-edges` is expected to fail.
- Leases travel with the renewals. At an edge that has few backups and uses over two thirds of its processor, they can take a call that is 400 ms late past the term. `TestKnownIssues/leases-add-to-late-calls` is expected to fail.
- On a busy edge, renewals still run on the threads that yield to the shards. Go cannot favour a goroutine that waits for a socket, and [a favoured thread for the feed](../keyframe-round.md) did harm.
  Each step of a join already lets waiting work go first, and an edge has the long term from 15% of its processor, where the threads yield from 40%.

**Tests.** The schedules `late-calls-at-busy-edges`, `late-calls-at-quiet-edges`, `late-calls-and-a-dead-edge` and `late-hosts`. `peer/rest_test.go`, `TestALateCallWithIntroductionsIsFollowedByABareRenewal` and `TestAnOwnerThatHasGoneCostsNoStepsAndOpensNoOldPact`.
