# Sessions outlive their zone

**The problem.** Both of a session's backups were in its own zone. When a zone with three quarters of the audience lost power, all 28 of its stock players stayed dark.
Merely putting the backups abroad saved them with three zones of edges and none with two, sent a single dead edge's viewers abroad, and made 441,000 successions in a fleet of 1,000 edges.

Figures are from the simulation, unless they name real processes.

## The layout

| Choice | Why | Not chosen |
|---|---|---|
| The first backup at home, the second abroad | A single death keeps its viewers at home, and a stock client can still go up to the second | Both abroad |
| One random number draws both, each in proportion to its room | Under h + f pairs for h backups at home and f abroad, where there were h × f | Pairing by index, which ignores room, and gives one of two edges two thirds of the load of three |
| A zone's edges begin at even steps round the foreign ones | With 60 edges a zone, each survivor takes within 20% of the mean | The next on the ring of hashes, which we expected to be uneven and did not run |
| A panel of three: the owner's zone, the backup's, and the nearest third | It outlives any zone, and two zones decide a single death without the third | Five voters in three zones, which after a zone's loss need all three that are left |
| That panel decides the succession | The first pact's panel may be lost with the zone. The lease already names the panel, so old backups follow | |
| The second backup tries the first one's machine, and waits 900 ms if that accepts | A first backup that must lower layers claims only after 900 ms, and would lose the viewers to the second | Always waiting that long, by when our clients have asked again |

Every edge keeps a connection to the same two nodes of each zone, since a first backup must claim a succession at a panel that is not its own.

Of 1,000 seeds of `outlive-zones`, which draws lost zones among other faults, six lost a session. Each had a pact that was opened while its backup could not yet call a restarted arbiter.
It was noted for good as one that does not outlive the zone, so its successions went to the panel at home. That note now depends only on where the arbiters are.

## The term

At a round trip of 300 ms, a term of 300 ms cannot be renewed. A renewal now carries an extension, which only a backup that has said so gets. An old backup would start too early, and the model finds that as `ignoresExtension`.

**A wrong guess.** The first extension was three round trips to the backup and two to the arbiters, so that nobody would notice a lost packet or a lost neighbour. At 110 ms the lease then ended after the standby sender's first keyframe,
and the next is over 2 s later. On narrow links 1 seed of 12 took over 3 s from the loss. Within 120 ms the term now grows by one round trip, and only the patience by two. The price is a freeze of about two round trips when a backup abroad fails.

With real processes the gap was 2.5 s, and the other zone's viewers had 0.7 s. So that keyframe can be too early even for the shortest term. The backup may not use it, since for all it knows the owner has shown those pictures from the first sender.

The margin is thin where that happens between distant zones. With a lowest layer of 6 Mbit/s, 2 seeds of 40 had a gap of 3.01 and 3.03 s, so that schedule is held to P5.

## A zone that is only cut off

No node outside can tell that from a loss. If the arbiters side with the backup, a zone that is cut off together with its viewers goes dark, where it used to play on. The viewer is the only witness that both sides can have.

| Option | Verdict |
|---|---|
| The zone keeps its sessions if it has a sender | A lost zone has one too |
| The owner flips the client's ICE role, and the backup reads it | One bit needs a deadline, so the keys' safety would rest on clocks. A takeover flips that bit too |
| The backup needs an acknowledgement within a deadline, and the owner a report from after it | The same: a backup whose clock has stood still is acknowledged after the owner's report, and both go on. The deadline must also outlast GStreamer's 6 s between reports |
| Transport-wide feedback shows who came first | The owner needs every report of a second or more, and some clients send none |
| **A receiver report shows the highest index and a mark from the last sender report** | Each side changes one, and needs the other unchanged in the same report. It needs no clock and no replay window |

`lease/appeal_test.go` tries every interleaving, and finds each of five rules broken on purpose. It assumes that one edge's sender reports, which are seconds apart here, keep their order, and that the backup's index has not gone round to within 1,100 of the owner's.
A viewer that lies can make its own session reuse an index, but it has those keys anyway.

The owner does not jump in place. It closes the session, stands by for it, and takes it over like any other, so the sender has no second way to jump.

| What went wrong | Now |
|---|---|
| The backup gave up just as the cut healed, and the owner stopped on learning that it had lost | The backup only stops nominating, and the owner stays while the viewer reports to it |
| A backup on probation asked the owner to stand by, which replaced the owner's own standby | It leaves the other edges alone |
| The backup sent into the cut, and a heal delivered half a group | On probation it waits for the viewer's answer, which costs a round trip |

With real processes, the gaps after a cut were 3.2 s for Chromium, 3.2 and 5.3 s for Firefox, and 5.6 s for GStreamer. After a zone's loss they were 0.7 s for both browsers, whose origin was not in it.
libdatachannel, and a Pion program that reads no RTCP, could hear no appeal. [The bug](bugs/a-cut-off-zone-loses-its-pacts.md) has what is left.

**Review.** A model reviewer who did not write the change found no way to use an index twice, beyond the assumptions above. The model has no frames, though: a backup that took over after the owner's winning report could have sent the same frames as the owner.
A late takeover now waits for a report. That wait is bounded, since a viewer may have stopped reporting on silent video, so a player whose reports are over 1.5 s apart is covered only by its replay window.
The reviewer put `zone-is-cut-off-with-its-viewers` back to 7 s, and keeps the first limits of the thick and the narrow schedule as [expected failures](bugs/a-lost-zone-misses-the-first-keyframe.md).
`zone-is-lost` read `status` about 2 s after the last join, and 1 seed of 200 found a session not yet counted there. Half of its seeds now read it 2 s later, and the others lose the zone as early as before.
The tap's new excuse is the one that other cuts already had, and the check at the decoder still applies. The upgrade test's stand-in writes a correct header for 16 fields.

## Large packets

An edge that lost only large packets to and from the fleet lost its feed, and its hand-overs stuck in TCP. Its small claims got through, so it won its pacts, and 18 of 21 stock players stayed dark.
The calls now use segments of 512 bytes. With real processes, and packets of over 1,100 bytes lost, the longest gap was 0.9 s. What the smaller segments cost was not measured.

## Not done

- A backup that fails within a few ticks of its takeover, and an owner that fails between two panels, still lose sessions. Both need a hold that is in two pacts at once. Changing a pact's panel in place would be safe with both panels' votes, but its successions would need new names at both backups at once.
- The functions that choose a few nodes for counts, messages, revocations and webhooks are still their own. Each must agree with release 0.7.1 on the result, and they order by name where this one orders by zone.
