# An audit from outside

The lab's clients share their transport and their assumptions with the server. So `e2e/audit` was written from the promises
and the manual alone, on stock `pion/webrtc`; the server's code was read only to explain a failure.
[docs/promises.md](../docs/start/promises.md) lists what it checks. The public surface (state file, `argv`, signals, tokens,
refusals, first choices, seats, environment, admin pages) passed at the first try. The media did not.

## Faults found, and fixed

| Seen | Cause | Change |
|---|---|---|
| A stock H.264 sender could not publish at all | Pion offers every codec that it knows, VP8 first, and we answered only the first | Both are answered; the first packet decides |
| Holes on the wire at 6 Mbit/s, on loopback | A 128 kB train overflows a default 208 kB socket buffer. Holes in 33,000 frames: 120 at 128 kB, 1 at 64 kB, 0 at 32 kB, and 0 at 128 kB with a 4 MB buffer | 32 kB for offers without the playout-delay extension |
| Some viewers stayed on the lowest layer for good | Without RTX only sound is numbered. Its feedback measured nothing, yet ended the wait for a measurement | Such feedback is ignored |
| P2: every switch in one publication repeated a picture | Pion stamps reports by when a frame was written. An error of 11 ms was too large for a switch and too small to be corrected | Layers are matched frame to frame |
| P2: a first group came twice | Pion reports a packet lost until the program reads it. A PLI at that moment rewound the viewer | The edge waits for one more report |
| P5: 7.9 s without a picture in a drain | The session stayed open for another stream's 8 s group | It closes 2.1 s after its first stream ends |
| A stock viewer's gap in a drain was 820 ms (median) | The session lingered for 500 ms | 100 ms; the median is 410 to 530 ms |
| 4.4 s (median) on a low layer, with keyframes only on request | Nobody asked until the group was 3 s old, and the first window had gone by then | A wish at once in a layer's first group: 2.2 s |

## The audit's own mistakes

| It demanded | Why that was wrong | Now |
|---|---|---|
| That frames with nonsense for an SPS and slice headers be carried | They are not H.264, and finding first slices and B-frames needs those headers. The operator was warned | Real headers, with one SPS for all layers; the limit is documented |
| No layer above `layer=`, ever | A mover starts on whichever layer has a keyframe first | Allowed at a move only, for 10 s |
| The wanted layer within 10 s of the clock | It counted the time that the sender was down | 10 s of sending |
| No NACK at a sender | An origin asks after the rest of a frame when the sender stalls in it | 10 a sender in a run; a storm is thousands |
| No `not-live` while a sender writes | A closed sender learns of it a little later | 250 ms of grace |
| No hole at a client with the default socket buffer | With 500 clients in the process, a reader is sometimes 400 ms late. Its link is then not loss-free | 4 MB buffers; `-buffer 0` keeps the old check |

## Runs

Each is 150 s of faults on 8 cores of a shared 32-core AMD EPYC guest.

| Seed | Result |
|---|---|
| 1 | Failed: the drain, the repeated group, the slow layer. Passed after those fixes |
| 2, with the full-rate fleet added | Failed: holes and repeated pictures. Other load also stalled the clients for about 2 s, which made needless moves and four pairs of requests that were *read* under 2 s apart |
| 2, after those fixes | Failed with the clients up to 1.6 s late: holes at full rate, two needless moves, low layers, and the open case below |
| 2, with large buffers and rarer garbage collection | Passed: 1,440 viewers, 929 moves, 2.8 million frames. First frame p99 620 ms; longest gap when an edge was killed 1.9 s |
| 3 | P1 to P7 held (1,440 viewers, 992 moves), but the run **failed**: one full-rate viewer of three streams was on two of their lowest layers for over 10 s after an origin's drain |

The median first frame is 240 ms even on loopback. Most of that is probably Pion's 200 ms between ICE checks; it was not traced.

**Stalls.** A viewer whose process stalled for about a second while it joined then stayed on the lowest layers, with one of its three
0.7 Mbit/s streams starved for 3.5 s. Pion times arrivals when it reads them, so the stall probably passed for a narrow link. Seed 3's
failure may be of the same kind. Neither was traced; [the estimator's rig](last-mile-estimator.md#a-viewer-that-stalls) later showed such faults, and they were fixed there.

## Tests that had been changed after failing

| Test | Verdict |
|---|---|
| Field: small MTU | Right to excuse lost sound, but that hid sound packets that were too large. A viewer on a link with no other loss now shows that none is |
| Field: partial repair | Right to excuse the start on the low layer, but it missed a fall from the top layer. Every later frame must now be on it, with none skipped |
| Field: leaks | Comparing like rounds is right: a profile shows that the first round's growth is mostly the runtime's own, and follows the peak. But 900 sessions notice only a leak 11 times as large as 10,000 do. With `-sessions 10000` (3 minutes) the heap was 5.34 MB cold, then 9.13 and 9.16 MB. So it is within 10% of a warm edge, and not of a cold one. A short warm-up was tried instead and failed (7.0 to 9.2 MB), as it did not reach the peak |
| Viewer: a drain loses no frame | Right. A real edge sends heartbeats while it waits, and more often (150 ms against the script's 200) |
| Simulation: the model origin | The correction matches the real origin, which tells the gate of every packet. But the model also kept quiet after a pause of 100 ms, and the real one only after 1 s, so a sender that fled a short pause might have been asked twice. The real one now does so after 250 ms, the window's slack |
| Cache: a long group | Right that one frame was too few: pacing waits after a frame, and the keyframe takes no time. It now demands exactly two |

## A second reading of changed checks

Each was read against the promise behind it, apart from the work that had changed it.

| Change | Verdict |
|---|---|
| The checker's `outlived`: a later gap is not timed from an edge's death | Right, and as strict as P5. The gap at the death is still held to 5 s from the fault. A later one is spared only once every picture has played for a second at another edge, and is then held to P4, P5 or P6 by itself. A token frame followed by a stall still fails, and a test says so |
| `witness_frames_lost` counts from a viewer's first picture | Stricter than before |
| `keyframe-storm` pins each edge to two cores | Right. The earlier runs were void, so they had no verdict to escape. The storm, the audience and the thresholds are the same, and the edges have fewer cores |
| The benchmark's `thin` joins at 200 a second a core | Right for a row about steady cost, because `overload` keeps the load that collapsed and the server was changed to bear it. It also seats 1,200 a core where it seated 2,000, so its figure is a cost and not a capacity. The manual now says that |
| `scale/breadth` and `scale/ten-machines`: 64 kbit/s for 100, keyframes of 3 deltas for 8, feedback every 400 ms for 250, and edges paced at 720 Mbit/s | **Not as strict.** The reason is sound: the machines' network dropped packets, and a witness on a lossy link proves nothing. Sessions, faults and thresholds are the same. But the smaller keyframes take away the burst that hurt most, so a pass says nothing of the earlier load, whose runs stand as failures |
| The browser test counts a frame once when two callbacks read it | Right, and as strict. It drops a reading only if both its time and its pixels equal the last. A picture that is sent twice has two times, and a damaged one other pixels |
| `e2e/field` runs four tests to a core, not all at once | Right: the links run in the test's process, and on full cores were not the links described. Each test's limits and load are the same. It also stops showing a real weakness, the viewer that stalls behind a short queue, which is now among the manual's limits |
| The audit: real H.264 headers | Right. No promise covers a stream that is not H.264 |
| The audit: a higher layer at a move | Right. It is allowed only from a session's first frame, and never at a join or a switch |
| The audit: 10 s of sending to reach a layer | Right. It is the sender-down excuse |
| The audit: 10 NACKs at a sender | Right. P7 forbids growth with the audience, and 10 is fixed, and below the lab's 50 |
| The audit: 250 ms of grace for `not-live` | Right. The sender must still have been down, by its own record |
| The audit: 4 MB socket buffers | Right for P1, since a client that overflows its own socket is no witness. The 32 kB limit on trains is then guarded by a unit test, and from outside only with `-buffer 0` |

## Following the manual

The README, [operating.md](../docs/run/fleet.md) and [encoders.md](../docs/publish/encoders.md) were followed from a fresh clone and
from a release archive, on one machine: the demo, one node with ffmpeg and GStreamer, and three nodes with HTTPS through a
rotation of the secret, a kill and a drain. The systemd unit and the image were not run.

That found one fault. With one of three nodes dead, a publisher went through the third to the second, which was then drained,
and it never came back. A door lists neither itself nor the session's node, so that answer had named only the dead door, and the Go
client kept only the latest list. Its viewers shared the code. It now keeps the doors that it knew before.

## The check repeated

P1 to P7 cover all that is promised under faults: whole chains, order, one request in 2 s, a picture or a true reason in 3 s, resumption
in 5 s, no long stall, and loss that stays on its link. Every seed was fresh and was run once, on 8 cores of the same busy guest.
`random` had 1,000 viewers of the mix, and `random-thin` its 2,000.

| Commit | Run | Seed | Faults | Result |
|---|---|---|---|---|
| 84589a6 | The audit | 41 | 79 | **Failed.** P1 to P7 held, but one viewer of 1,440 left a healthy edge. Fixed: see below |
| | | 42 | 83 | Passed |
| | The audit, `-run FullRate -buffer 0` | 43 | 22 | Passed |
| | `random` | 901, 903 | 18, 17 | Passed |
| | | 902 | 19 | Void: the audience lagged by 343 ms. It showed no violation |
| | `random-thin` | 911, 912, 913 | 11, 13, 12 | Passed |
| | `bench --only overload` | 1 | | **Broke P4** 1,411 times; those looked at were refused as `full` with seats spare. 53% were clean, and nobody who was seated had to move |
| 2d2b2ef | The audit | 44 | 82 | Passed |
| | `random` | 904 | 18 | Passed |
| | `random-thin` | 914 | 13 | **Failed P4** at one start of 4,033. Fixed: see below |

**Seed 41.** The viewer was asking for packets that it already had, while its sender changed origins. The edge took its own repairs
for media and sent no heartbeats; Pion passed on neither, so the viewer heard nothing for 600 ms. With 3,000 such short visits
across 16 restarts of the sender, 175 viewers moved. Counting only fresh packets left 132, because repairs without RTX were counted as
fresh, and so also earned further repairs. With both put right (2d2b2ef) none moved.

**Seed 914.** A viewer left a paused edge during 2% bursty loss, and was admitted in 111 ms. Others who moved with it resumed at
the keyframe of 25.0 s. It showed neither that one nor the next, 100 ms later; then the sender paused for 2.1 s. Its picture came 5.5 s after it
had asked, 3.4 s of them while the sender was sending. Its link had dropped no set-up or repair packet. Probably one burst took the
first packets of both keyframes, which a viewer never asks for, and the edge starts a viewer again only before its second
keyframe, lest it repeat frames. The record holds no packets, so that was not traced. A simulation then [showed the fault, and it is fixed](lost-starts.md).

## A review of the changes since 0.1.0

The whole diff was read apart from the work that made it. The mechanisms that act on a whole edge got the most attention,
with one question: can viewers who lose packets, or misbehave, cost the others anything? Four times they could.

| Seen | Cause | Change |
|---|---|---|
| 18 of 30 viewers lost 45% on their own links. The edge sent 19 away, witnesses among them, and broke P4, P5 and P7 | A dozen peers who lost a quarter of all packets counted as the edge's own path | No limit is learnt from under 100 peers. Once bursts are flat, peers with a good record who are still spared acquit the path. With 240 of 400 lossy, no witness lost a frame or its seat |
| After 300 ms of 40% loss among 200 viewers, 631 of the next 800 were refused, 18 s later | The limit that flattens bursts never went, and the door took it for the path's capacity | It no longer reaches the door or the shedder, and goes when the crowd has grown by a fifth. None is refused |
| With `--max-mbit 100` and 32 shards, one viewer of 6 Mbit/s closed the door | Empty shards kept a share, and the fullest shard decides | The rate is shared among the shards that have peers |
| Four viewers who spent their saved repairs left a fifth with none | The shard's debt stopped all repairs | A debt only trims savings; what a viewer earns stays its own |

Two more were found with 110 viewers of 1 Mbit/s under `--max-mbit 180`, half of whom came in one second, late in a group of 10 s.
Version 0.1.0 served them all cleanly.

| Seen | Cause | Change |
|---|---|---|
| 30 were refused, the first with 50 seated | Catching up was taken for overhead that every viewer would have for good, and the margin for a wrong guess of the processor was applied to a known rate | Neither is now. 3 are refused, from the 103rd |
| Once they were admitted, 48 froze | A joiner that had been held up passed for one that had caught up, and gave up its group | Only a viewer that has been live skips, and only if no keyframe is known to be over 2 s off. None froze |

Letting peers with a good record decide alone was tried first. A tail-drop queue spares the same peers in every round, so in
the model a path of three quarters of the mean then dropped 29.5%, against under 4%. Hence they are heard only after pacing has begun.

Two faults are left. When *all* of 200 viewers lost 40% for 2 s, the edge could not tell that from a narrow path and sent 90 away ([since fixed](shared-bottleneck.md#loss-that-ends-by-itself)).
And in the runs of 400, viewers at 45% loss stood still for longer than their own links excuse: 27, 19 and 14 times, and 8 times with 0.1.0.

A fleet of 0.1.0 was upgraded node by node under 150 viewers with the client of 0.1.0 (`faults/rolling-restart`). It kept every promise
and threshold. The links' format is unchanged, and what tickets and refusals have gained an older node ignores, so the version stays.

| Changed check | Verdict |
|---|---|
| `full` for the processor is true with seats free | **Weaker, and right.** An edge without processor time has no room. The evidence is the operating system's and needs pinned cores, and a refused viewer is still not clean. But an edge that wastes its cores is excused too, so only the throughput rows guard that |
| Abridged records | As strict. Such a run is void, so it cannot pass, and those left out are judged with fewer excuses |
| `scale/*`: witnesses on TCP, edges paced at 900 Mbit/s for 720 | **Not as strict.** The reason is sound, as the machines' network drops packets. A hole that an edge passes on still shows, but no witness sees what it sends by UDP; those viewers are judged at their decoders alone. The earlier failures stand |
| The benchmark's `cores` (300 viewers a core for 400) and `viewers` (slower joins) | **Lighter.** They compare sizes with each other under an unchanged target, and say nothing of the earlier loads |
| Cache: rewinding after a second keyframe is now allowed | As strict for P2. The new test demands that no earlier group comes again, and thousands of lossy starts fail on any repeated frame |
| The governor's test of pressure, replaced by four | Stricter. Newest first, newcomers before movers and recovery are all kept, with bounds on how many are harmed |
| An origin beside an edge is no longer ready after 3 s | The behaviour changed on purpose, with an upgrade step. The test demands more |
| Egress: four sends, not two, for a session with no padding saved | Weaker for that one visit; the bound on steady sends fell from 2.5 a visit to 2 |
| A session that gets no answer is left after 0.5 s, not 1 s; eight other doors, not four; shards share a rate by their peers alone | Each follows a changed rule, and is as exact as before |
| `sender_outage_max`, a new threshold; 100 and 300 peers for 99 and 299 in the test of shares | The first only adds a check, and the second asserts the same exact shares |

## Floods, drains, and what had never been tried

**Memory under floods** had no check. `TestFloodsGrowNoMemory` compares an edge's live heap after 15 s of each flood with a later look, and allows
a twentieth. With a leak of 16 bytes a datagram and 1 kB a session planted in the server, all four cases failed. Without it, over 6 minutes, the heaps of
4 to 5 MB changed by -0.6% to +1.8%.

**The longest gap in a drain,** 2.4 s, was traced in the record of `TestEdgesFail` (seed 7, 60 viewers). All 26 gaps over 500 ms were in sessions of three
streams. In each the stream had ended first, and the viewer asked again within 200 ms of the last stream's end, or of the 2.1 s for which one waits. The 51 gaps of
viewers with one stream were at most 449 ms. That is the stated limit for stock clients, and nothing was changed.

| Tried for the first time | Result |
|---|---|
| coturn on loopback, Chromium limited to relayed candidates | The watch and publish pages work over UDP and TCP, at the first try; first picture in 0.7 s, page load included. The manual had no recipe, and now has one |
| The arm64 build under `qemu-user` | `node`, `publish`, `watch` and `status` work, and four such nodes kept every promise through a drain. `up` could not start its children, since the host does not run arm64 programs by itself |
| `systemd-analyze verify` | No finding. The unit has still not been run |

## The checks changed since 0.2.0

Each was read apart from the work that changed it. New tests and scenarios that only add a demand are not listed.

| Change | Verdict |
|---|---|
| `full` for the bitrate is true once one more viewer would pass 75% of the link | **Weaker, and right.** Before, every such refusal counted as false, so no run could hold one. The evidence is what viewers received, a rate must be stated, and six tests guard its edges. But a quarter of a link may lie idle, and the fullest of the last seconds decides; only `seated` in `overload-bitrate` guards that. A `full` without `Retry-After` now fails, which is stricter |
| `needless_moves`, narrowed after its first run to viewers who had a picture | Right. It is a new figure and replaces nothing: `moves: 0` still counts second tries at joining wherever it did, and P4 times them. It cannot see a needless move within 10 s of that edge's own fault |
| `TestAHungEdge` gives a woken edge 10 s, not 20 | Stricter, and now the stated figure |
| The floods run apart from the other field tests, after `TestHugeKeyframesArePacedOverAShortQueue` failed once beside them | As strict as the release, which had no floods: that test's link, load and limit are untouched, and so are the floods'. The overflow was put down to the link model sharing a process with them, which is likely and was not traced |
| `TestCutOffOriginSendsItsSenderAway` | Stricter: the same limits, for three ways of cutting |
| `TestLargeTree` wants six children at an origin, not every relay | The rule changed on purpose; the count is as exact |
| `TestSeedRepeatsItsRun` | As strict: still ten seeds with few relays, and ten more with many |
| The lobby's tests, rewritten for the usher | As strict: the same pace, tolerance (5.6 ms), order and bound on what is held |
| A keyframe of 10 packets may get 40 repairs, not 30 | **Weaker,** by the same third as the overdraft that it bounds. The test is newer than the release, and the one on a crowd's repairs is unchanged |
| `scale/tree-*` state the delays between zones; `tree.sh` runs edges at a lower priority | The first is the same load, written down. The second is **lighter** for origins and relays, so such a run shows their traffic and not their behaviour when starved |
| The test of the audience's prefetching is gone | With the code that it tested |
| `origin-all-down` missed its new `outage_offers`, and `overload-bitrate` its `frozen` | Neither limit was changed. The client was fixed for the first; the second still misses |

## Pairs of faults, on odd senders and links

`random-pairs` has ordinary senders and one shape of fleet. A throwaway generator crossed the rest with a second fault within 2.5 s: late, unaligned,
deaf and slow senders, long groups, still pictures and stopped layers; TCP, roaming, thin and narrowing viewers; zones, nine relays, none, full seats and rolling restarts.
It made 38 runs of 150 viewers and 818 faults in all, at 738389a, e142419 and 4a78cfd. None was void, and 26 passed. Earlier runs, four and five at a time on four cores, were void
or were stopped. Two of those ended when a node vanished with an empty log, both in the same half second; each was paused just as [the shell that had started it ended](fault-campaign.md#the-campaign-with-pairs).

| Broken | Runs | Cause | Outcome |
|---|---|---|---|
| P2, also on the wire: a step back of one or two pictures, whose dropped keyframe then counted against P1 | 2 | The sender published again within 50 ms, and a layer that is 60 to 90 ms late opened with a picture that a quicker one had already sent | Fixed: a viewer enters a publication on its own layer, and a mover passes over such an opening. It was not seen in the 22 later runs, nor in five more aimed at it at 3d0e225 |
| P6: 1.0 to 1.2 s behind live, once 1.5 s, for under 1.5 s | 10, one of them among those two | Only on links of 600 kbit/s, or narrowed to 350. A viewer skips when 700 ms behind, and a 200 ms queue and a keyframe's own time come on top | **Not fixed**; among the manual's limits |
| P4: `full` with 2 of 90 seats free for 6 s, after a drain | 1 | Probably [TCP viewers whose goodbye was never sent](placing-viewers.md#seats-that-nobody-sits-in), which later gave the same picture | That is fixed |

The audit has gained a fleet that takes its faults in pairs, which also covers senders without reports. Seeds 51 to 59 of it passed, with 119 pairs.

## Two passes after the overload controller

The checker was a model that had written none of the product. It read P1 to P7 and the manual's promises on standby senders, revocation and
overload, and added those to the audit, with AES-CM for every fifth viewer beside the vector cipher. The new standby and overload tests fail on cb59949.
Random seeds were fresh, and each run was made once, on 2 to 9 cores of a busy guest. `faults/*` had 100 to 400 viewers where they ask for 1,500 or more,
but for `overload-processor`; the last pass's random runs had 200 or 600. So these say nothing of full size. `overload/*` ran as written.

| Pass | Commits | Passed | Failed | Void |
|---|---|---|---|---|
| First | 3dd5e80 to 664e3ef | 60 | 10 | 12, of which 8 also showed violations. Too many viewers had been given too few cores |
| Second | 6855150 | 76: the audit, the browsers' faults, 20 random seeds, 47 of 48 `faults/*`, 7 of 17 `overload/*` | 10 | 1: `https-10x`, where the lab lagged by 319 ms |

No run broke P1, P2 or P3.

| Found in the first pass | Cause | Outcome |
|---|---|---|
| `bad-neighbours` broke P6 75 times, for up to 8 s | A viewer overdrew its repairs for the thick layer's keyframe, and on the thin layer could then afford none | Fixed |
| The audit, seed 370188: on loopback, edges sent 62 away and said `full` 641 times | By the logs, clients that read late together passed for a queue on the edge's path | Much rarer, but not gone; see below |
| `overload-processor`: 79 false refusals | After a surge the edge raised layers before it admitted anyone | Changed; see below |
| With a session's first 20 packets lost, a browser's picture comes in 0.4 to 0.7 s and then stands for up to 3 s; cb59949 never stood over 0.33 s | Frames arrive and are not decoded. Probably the resent ones, which come after their successors, mislead the browser's clock | [Fixed](lost-starts.md#the-resent-start-stood-still) |

A GStreamer 1.22 viewer gets sender reports for picture and sound, and a libdatachannel viewer gets no padded Opus. With cb59949 neither held.

| Failed in the second pass, and open | Seen | Cause |
|---|---|---|
| `packets-10x` | P4 31 times, P5 3, P6 55; 47% of the first viewers stood for over 3 s | The edge seated 553 on a path for about 150 before it had learnt a limit. In the first pass, when delay alone could refuse, it seated 344, and 14% stood |
| `packets-2x`, `bits-2x`, `bits-10x` | P6 once and 20 moves; 17 moves; 52% of the due bitrate | The same overshoot in the first; presumably in the others |
| `edge-returns`, `kill-one` | Every promise kept, but 75% and 3.4% of bystanders froze, and 15 and 25 moved for nothing | Movers overfill a path that is not yet learnt; the second was not traced |
| `surge` | P4 160 times | `full` on a learnt path that had room |
| `processor-10x` | P4 3 times | A first answer took 3.3 s; the door had reset a connection |
| `all-edges-killed` | P4 252 times, by under a second in those read | 1,500 come at once to two edges that share a core |
| `faults/overload-processor` | Every promise kept, but 32% of the first viewers stayed clean | It admitted 1,907 and stayed at a full core, while its output fell from 5.8 to 3.2 Gbit/s. The fall was not traced, and may be the host's |

After a change of names (9ae6fd1), `random` and `random-pairs` passed with one more seed each. The audit, seed 602135, **failed** P4: two edges of three were killed, and the
last, with 62 thin viewers on loopback, lowered layers and refused two newcomers as `full` for the bitrate, 24 times in 1.9 s. Nobody was sent away. It had again learnt a limit
that was not there; whether from late reports or from packets that Pion reported lost before reading them was not traced.

## After the join queue and the new path estimator

The checker was again a model that had written none of the product. It held the fleet to P1 to P7, to the manual's promises on standby senders and revocation,
and to the aims for overload: at 2 and 10 times capacity 99% keep their picture and frames stay above 90% of their peak; an edge's death disturbs under 1% of
the others' viewers; the fleet admits again within 10 s and evens out within 60 s; a pause of 0.6 s moves under 5%; and each part, if disconnected, fails a test.

### The checks changed since ede5a94

| Change | Verdict |
|---|---|
| The judge weighs a `--zone-only` door's refusal against its own zone, and sums edges by machine | Right. Tests guard both sides of the first |
| With `edge_shards`, `full` for the processor is true once the machine is 90% busy | **Laxer.** The audience's own time counts, so such a run must also give its number of refusals. Only `scale/event` uses it |
| Each Go viewer reports on its own beat | Right: browsers do not report in one instant. The load is less bursty than in earlier runs, also in the collapse cases |
| The Go viewer asks for a hole for six round trips, 1.5 s at most | No better than a browser, which asks ten times |
| Staggered moves | The player does the same, from one shared table. P5 is still timed from the fault |
| Viewers that are no witnesses checksum on arrival, share a key share and connect their sockets | As strict: the checksum and the server's work are the same, and a closed port's error is dropped, so a dead edge is noticed no sooner |
| The simulation fakes public-key cryptography | Right: the model charges for it |
| Surges on learnt paths are split into twice and ten times, and CI runs 4 seeds of the first | More than before, but it hides failures: see below |
| The budget's and the handshake queue's tests went with their code | Replaced by as strict ones, except that none now says that senders are never refused. They bypass the queue of joins |
| Path: silence is tested after 100 times the crowd, not 3; room may take 16 s to grow, not 12 | **Laxer.** The first because bursts prove 14 times in advance; a new test covers a full path that is silent |
| Path: tests read the capacity and the decisions; a widened path is found in 10 s, not 13 | As strict, and stricter |
| The tests of the late hold on repairs; the surplus test's longer stall | They follow rules that changed on purpose, and are as exact |
| The rig's snug sender is heavier, and its sitting longer | Stricter in those; it also makes fewer keyframes, as the gate now does. The limit is the same |
| `.ci/run` runs untimed checks in the background | The same checks, and a failure there still fails the script |

### Runs

Each ran once, on 2 to 12 cores of a 32-core guest that was busy with other runs, whose cores' speed varied by up to 1.5 times. "At" gives the viewers of
a scenario that was scaled down, and six digits are a seed. `no-offload` is one edge of one core with the default seats and `offload: false`: 200 of the mix watch, and 800 come in 5 s.
6803c12 had the full pass. The two later commits each changed one thing, and had only the runs that it touches.

| Commit | Result | Runs |
|---|---|---|
| c9f5c4d | 19 passed | `audit` 602135. `collapse.py` kill-one, steady, surge. `faults/` overload-processor. `overload/` all-edges-killed, bits-10x, bits-2x, edge-returns, even-out, hiccup, https-2x, https-rush, kill-one, packets-10x, packets-2x, processor-10x, steady, tabs-closed |
| c9f5c4d | 3 failed | `no-offload`. `overload/` processor-2x, surge |
| c9f5c4d | 1 void | `overload/` https-10x |
| 6803c12 | 1 void | `overload/` https-10x |
| 6803c12 | 11 failed | `audit` 721865, 788629. `faults/` origin-after-edge at 400, overload-processor. `links/` phones, tight-uplink. `no-offload`. `overload/` all-edges-killed, kill-one, processor-10x. `random` 471101 at 200 |
| 6803c12 | 83 passed | `collapse.py` kill-one, steady, surge. `faults/` bad-neighbours, bad-viewers at 200, door-cut-off at 400, door-woken, drain at 150, edge-cold-surge at 150, edge-crash-loop at 150, edge-cut-from-viewers at 150, edge-kill at 150, edge-long-pause at 150, edge-short-pause at 150, edge-third-lost at 150, edge-twice at 400, edge-unfed at 150, edge-woken at 150, front-door at 150, full-and-cut, full-links, gossip-blocked at 150, heavy-loss at 150, lost-timeline, misreported-layers, odd-packets, origin-all-down at 150, origin-clocks at 150, origin-kill at 150, origin-partition at 150, origin-pause at 150, overload at 150, overload-bitrate, overload-catch-up, relay-bad-link at 150, relay-both-parents at 150, relay-kill at 150, relay-last-packet at 150, relay-trunks at 100, requests-bunch-up, rolling-restart at 150, sender-back-at-once, sender-faults at 150, sender-habits at 150, sender-hears-nothing, sparse-bursts, standby, standby-requests, thin-links. `links/` jitter, snug. `overload/` bits-10x, bits-2x, edge-returns, even-out, hiccup, https-2x, https-rush, packets-10x, packets-2x, processor-2x, steady, surge, tabs-closed. `random` 405054 at 200, 619237 at 200, 824358 at 200. `random-pairs` 123261 at 600, 216597 at 600, 266689 at 600, 326127 at 600, 428343 at 600, 535303 at 600, 685618 at 600, 920331 at 600. `random-thin` 164677 at 600, 278702 at 600, 369488 at 600, 594241 at 600, 597312 at 600, 630459 at 600, 713692 at 600, 811938 at 600 |
| 0f338e7 | 1 failed and void | `faults/` overload-processor |
| 0f338e7 | 4 passed | `audit` 598500. `overload/` even-out, processor-10x, processor-2x |
| 0f338e7 | 1 failed | `no-offload` |
| c5be56b | 8 passed | `faults/` origin-after-edge at 400, origin-all-down at 150, origin-clocks at 150, origin-kill at 150, origin-partition at 150, origin-pause at 150, standby, standby-requests |

No run broke P1, P2, P3 or P5.

| Failed | Seen | Cause |
|---|---|---|
| The audit, 788629 and 721865 | Three nodes were gone that should have been up. No finding on P1 to P7 | The checker's own mistake: each was paused just as [the shell that had started the run ended](fault-campaign.md#the-campaign-with-pairs). These seeds were not repeated |
| `faults/origin-after-edge` | P4 96 times, 3.8 s | The sender waited 1 s on a hung door to learn why it was closed. Fixed in c5be56b |
| `faults/overload-processor` | 44% of the first viewers clean, and 82% kept their picture. On 0f338e7 98.2% clean and P6 7 times, in a run void by 1 ms | Going by its processor time, the edge raised layers after some cheap seconds, and overshot. 0f338e7 raises them by halves. **No valid run has passed since** |
| `no-offload` | Of the first viewers 98.5%, 99.5% and 99.0% kept their picture, and 98.5%, 45.5% and 79.5% were clean. P6 once in the first run | The same overshoot in the first. In the others, earlier viewers mostly lost layers. **Open** |
| `overload/processor-2x`, c9f5c4d | P4 14 times; frames fell to 85% | `full` comes at a predicted 88% of the core, and the judge wants 90%. The core then slowed, and 61 were sent away |
| `overload/processor-10x`, 6803c12 | 98.7% kept their picture, P4 5 times, P6 once, and `full` for 13.7 s after the end | On a slow core the first viewers alone took up to 100%, not the intended 70% |
| `overload/surge`, c9f5c4d | P4 147 times | `full` at 73 to 81% of a path that had been seen to pass 95%. The margin is thin, so the later pass proves little |
| `overload/kill-one`, 6803c12 | 2.15% of bystanders froze, of 1% allowed; P6 once, by 10 ms | The gaps came 8 s and more after the kill. Not traced |
| `overload/all-edges-killed`, 6803c12 | P4 33 times, at 3.03 s in the one read | 1,500 come at once to two edges on one core. Not traced further |
| `links/phones`, `links/tight-uplink` | P6 3 times and once: 1.23 and 1.02 s behind live in the first of each, for under 0.1 s | Probably late repairs, which are no longer held back. Not traced |
| `random`, 471101 | P7 once: a witness stood for 1.02 s | It began 0.7 s after an origin's restart, in a burst of loss. Not traced further |
| `overload/https-10x` | Void twice; the first viewers all kept their picture | The lab lagged by over 750 ms on 7 cores. It has had no valid run in any of these passes |

**The simulation,** at c1ac228, seeds 1 to 20 of schedules that CI runs thinly or not at all: `flood-packets` failed 13, `squeeze-bits` 5, `surge-packets` 2, and `surge-bits`,
`flood-bits` and `surge-processor` 1 each. `calm-learnt`, `swell-bits`, `swell-packets`, `fill` and `even-out-learnt` failed none.

**Disconnecting** 18 parts in turn at c9f5c4d failed a test for 16: shedding, layers, the pace, hand-overs, feedback, room, the longer tick, the first limit from bursts,
and the queue's wait, flights, connections, movers, path, early check, stagger and `Retry-After`. Nothing noticed the queue's test of lateness or the surplus mark.
Each has since been given a test, which fails at c5be56b when it is disconnected.

### Two of those failures, read from their records

- **`all-edges-killed`.** The one core that both edges share was full for 5 s after the restart. The viewer that we read was admitted within 0.2 s of its offer, and then waited 2.85 s for its handshake,
  where the queue admits only those whom it expects to serve in 1.2 s. So the queue's measure of its own pace is too hopeful in a cold edge's first second.
- **`overload/kill-one`.** Nobody froze at the edge's death or return. The bystanders stood for 1.0 to 1.9 s in two later episodes, at 24 s and from 39 to 42 s, old and new viewers alike, with the core about
  a third busy and the survivor still lowering layers for its path. That points to the path overflowing at its measured limit, and not to the joins. We did not find what tipped it.

## After the headroom and the seat numbers

The checker was a model that had written none of the product. It held 03f41f7 to the same promises and aims as the pass before.
Of 94 runs 85 passed, 8 failed and 1 was void. No run broke P1, P2, P3 or P5, and no node crashed. Reading the product's changes since 79550f8 found no crash, race or wrong frame.

### The checks changed since 79550f8

| Change | Verdict |
|---|---|
| The simulation counts an edge as down in any second that it was (4352f2b) | The old test was wrong: it missed an outage between two samples. The new one is **laxer than it need be**, since it also excuses a refusal for a second longer after every outage. An as strict form keeps the sampled `down`, and has `hadRoom` skip an edge that failed between the first and last sample. That form and the old one both pass CI's seeds of `edge-fails`, `all-edges-killed`, `hiccup`, `medley`, `tree-fails`, `even-out` and `spread` |
| The stagger's turnover cases moved to `roster_test.go` | Right, and stricter: numbers must be exactly dense, on a real edge, though for 60 viewers. It fails if numbers are not freed |
| `MoverGap` is 300 a second, not 500 | The change is meant, but the test is **laxer**: it now reads the constant, and passes with 3,000. The manual states 300, so it should expect `time.Second/600` |
| `garbage_test.go` | **Laxer** in the same way: it passes with 4 MB for 48. A heap of `24 << 20` would pin it. Nothing in it covers that being busy now overrides a rush of movers |
| The overload model counts trains, and can vary its layers | Right and as strict. Two tests of silence fail if trains are not counted |
| The rest | New tests, one stricter assertion, `no-offload` as a scenario, and `fill` in CI. No threshold and nothing in the judge changed |

### Runs

Each ran once, on 3 to 8 cores of its own in a 32-core guest. Six digits are a seed, and "at" gives the viewers of a scenario that was scaled down. No scenario in these folders was left out.

| Passed | Runs |
|---|---|
| `audit` | 343311 |
| `collapse.py` | kill-one, steady, surge |
| `faults/` | bad-viewers 151156 at 200, door-cut-off 154274 at 400, door-woken 601505, drain 894294 at 150, edge-cold-surge 497848 at 150, edge-crash-loop 410449 at 150, edge-cut-from-viewers 167802 at 150, edge-kill 333889 at 150, edge-long-pause 702472 at 150, edge-short-pause 799616 at 150, edge-third-lost 527249 at 150, edge-twice 698240 at 400, edge-unfed 536898 at 150, edge-woken 532592 at 150, front-door 411696 at 150, gossip-blocked 572898 at 150, heavy-loss 762127 at 150, lost-timeline 181713, misreported-layers 215335, odd-packets 543262, origin-after-edge 828680 at 400, origin-all-down 803622 at 150, origin-clocks 252250 at 150, origin-kill 373642 at 150, origin-partition 369709 at 150, origin-pause 636448 at 150, overload 714975 at 150, relay-bad-link 743763 at 150, relay-both-parents 881409 at 150, relay-kill 758726 at 150, relay-last-packet 389457 at 150, relay-trunks 202982 at 100, requests-bunch-up 491802, rolling-restart 715094 at 150, sender-back-at-once 556665, sender-faults 553377 at 150, sender-habits 816558 at 150, sender-hears-nothing 343122, sparse-bursts 942539, standby 705409, standby-requests 553604, thin-links 283725 |
| `links/` | jitter 320118, phones 136795, snug 941751, tight-uplink 599404 |
| `overload/` | all-edges-killed 847025, bits-10x 156614, bits-2x 184859, edge-returns 310324, even-out 316124, hiccup 790688, https-2x 884958, https-rush 353340, kill-one 330590, no-offload 994567, packets-10x 102804, packets-2x 380268, steady 250745, surge 940894, tabs-closed 750171 |
| `random` | 114000 at 200, 676618 at 200, 684895 at 200, 889933 at 200 |
| `random-pairs` | 190335 at 600, 235817 at 600, 474265 at 600, 572674 at 600, 639718 at 600, 644693 at 600, 654044 at 600, 875111 at 600 |
| `random-thin` | 103028 at 600, 278352 at 600, 365379 at 600, 377778 at 600, 473083 at 600, 667066 at 600, 978370 at 600, 993045 at 600 |

In `overload/kill-one`, 61 waits for a picture lasted over 5 s, and the longest gap was 5.9 s. P5 held because 140 viewers were told why.

| Failed | Seen | Cause |
|---|---|---|
| `faults/overload-catch-up` 182265 | 88% of the admitted were clean. 15 of the crowd stood for 2.2 to 2.8 s just after they joined | Probably the faster opening pace of f479533. The seed passed on 79550f8, and on 03f41f7 with the pace held to 1.9 Mbit/s |
| `faults/full-links` 156676 | The drain's gap was 1.85 s at p99, of 0.5 allowed, and 2 moved for nothing | The four long gaps were of viewers who moved to the edge that had restarted. Not traced further. The seed passed on 79550f8 |
| `faults/full-and-cut` 450558 | P4 once | A newcomer was twice admitted to the edge that was cut off, and heard `full` 3.4 s after it asked again. The seed passed on 79550f8 |
| `faults/bad-neighbours` 953291 | P6 once: one frame was 1.18 s behind live | That viewer's link had narrowed 2.3 s before. The seed passed on 79550f8 |
| `faults/overload-bitrate` 181618 | Frozen 0.83% of the time, of 0.5% allowed | Not traced. The seed also failed on 79550f8, with 0.55% |
| `faults/overload-processor` 838926 | 98.4% of the first viewers clean; every promise kept | Eight stood for 1.2 to 1.5 s at 40 s, with the core full and 1,902 seated, 77 of them just admitted |
| `overload/processor-10x` 772711 | 85.7% of the first viewers kept their picture, and `full` came 12.4 s after the end | 8 s after the crowd had left, the same 154 viewers went from about 70% of the core to all of it for 4 s, and 22 were sent away. The host may have slowed; not traced |
| `overload/processor-2x` 940901 | 1 moved for nothing | The core was full for 2 s with 216 seated, and one was sent away |
| `overload/https-10x` 184416, void | P4 64 times; the first viewers all kept their picture | The lab lagged by 908 ms on 8 cores, and ran out of file descriptors. It still has had no valid run |

The six runs for comparison were also made once each, and runs of one seed differ, so they only suggest which failures are new.

## After doors began to pass offers on

The checker was a model that had written none of the product. It held 35ebd7a to the same promises.
Of 40 runs 39 passed, 1 failed and none was void. No run broke P1, P2, P3 or P5, and no node crashed.

| Change | Verdict |
|---|---|
| A door whose own queue is full passes offers on (a563f83) | It cannot flood others: a door passes on 50 a second, after a burst of 300. Its test fails without it. But it has a **defect**: `MayPassOn` spends `repeats`, the allowance that also lets a search leave a silent edge. In a trial of the pool alone, 50 movers' offers were with a paused edge. With `MayPassOn` called every 2 ms, 47 were refused although another edge had room. Without those calls, or with a limiter of their own, none was. That puts P4 and P5 at risk at a flooded door |
| The same, beyond that rate | `full` can still be false, and `docs/promises.md` does not list it. Of 800 offers, 5 ms apart, 248 heard it, and the other edge ended with 69 of 900 seats taken. With both of `MayPassOn`'s bounds removed, the tests of `placement` and `frontdoor` and the commit's own still pass |
| Three tests restored (35ebd7a) | Right and as strict. The movers' test fails with 3,000 for 300, and the heap's with 4 MB for 48. The simulation has the form that the last pass asked for, and `go test ./internal/sim` passes |

Each run was made once, on 3 to 8 cores of its own.

| Passed | Runs |
|---|---|
| `collapse.py` | kill-one, steady, surge |
| `faults/` | door-cut-off 707537 at 400, edge-cold-surge 867456 at 150, edge-kill 894500 at 150, front-door 662367 at 150, full-and-cut 248949, overload 637388 at 150 |
| `overload/` | all-edges-killed 976081, bits-10x 659612, edge-returns 749281, https-2x 748726, https-rush 132397, kill-one 713965, packets-10x 209766, processor-10x 761573, processor-2x 339019, surge 969105 |
| `random` | 267720 at 200, 329741 at 200, 358461 at 200, 484292 at 200, 493494 at 200, 585557 at 200, 702278 at 200 |
| `random-pairs` | 365912 at 600, 418466 at 600, 449888 at 600, 610877 at 600, 621698 at 600, 728483 at 600, 796703 at 600 |
| `random-thin` | 185656 at 600, 325419 at 600, 370668 at 600, 438962 at 600, 446091 at 600, 935512 at 600 |

In `overload/kill-one`, 70 waits for a picture lasted over 5 s, and the longest gap was 6.2 s. P5 was judged kept, and 154 viewers were refused with a reason.

| Failed | Seen | Cause |
|---|---|---|
| `audit` 484861 | `TestAStandbyTakesOver`: once, the primary was not back on air 9 s after a stop of 4 s had ended. The judge found no promise broken, and the other tests passed | Not traced. The stated 6 s, a keyframe period of 2 s and the pause of 0.6 s leave 0.4 s to publish again. Three tests that ran through that moment lagged by under 150 ms; two that ran longer lagged by 1.28 s |

## After passed-on offers got their own limit

The checker was a model that had written none of the product. It held e6fbbf6 to the same promises.
All 25 runs passed, none was void, and the judges found no promise broken. The scenarios of `faults/` and `overload/` that failed above were not run again.

| Change | Verdict |
|---|---|
| A limiter for offers passed on (e6fbbf6) | It mends the defect. In the same trial of the pool, none of 50 movers was refused during a flood, where 47 had been. Its tests fail with the shared limiter, with none, and without the check for a full fleet. The false `full` beyond that rate is now listed |
| Headroom only for small heaps (85b12c8) | It reads as documented, but no test holds it: with the change undone, the three tests of the collector that were run still pass. Its memory figures were not measured here. `garbage.go` and `hugepages/heap.go` cite `journal/warm-heap.md`, which does not exist |

Each run was made once, on 3 to 8 cores of its own.

| Passed | Runs |
|---|---|
| `audit` | 223425 |
| `faults/` | edge-kill 878085 at 150, edge-long-pause 249168 at 150, front-door 275714 at 150 |
| `overload/` | all-edges-killed 593033, edge-returns 208576, https-rush 210838, kill-one 987115 |
| `random-pairs` | 441538 at 600, 525417 at 600, 529908 at 600, 748714 at 600, 754373 at 600, 821393 at 600, 827981 at 600, 901618 at 600 |
| `random-thin` | 110758 at 600, 115631 at 600, 240035 at 600, 427979 at 600, 687633 at 600, 802557 at 600, 834085 at 600, 928698 at 600, 930207 at 600 |

In `overload/kill-one`, 69 waits for a picture lasted over 5 s, and the longest gap was 6.0 s. P5 was judged kept, and 163 viewers were refused with a reason.
`TestAStandbyTakesOver` passed, which does not explain its failure above.
In `random-pairs` 529908, 576 waits lasted over 5 s, yet only 7 excuses were counted. A sender was paused for 6 s in it; the difference was not traced.
