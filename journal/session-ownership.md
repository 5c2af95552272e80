# Who may send on a session

**Problem.** A backup edge holds a session's SRTP keys. If it and the owner ever seal different packets under one index, AES-GCM gives its authentication key away.
If both send the same pictures, the viewer sees them twice. A kill, a pause and a cut all look like silence, so neither edge can know what has become of the other.

In order of precedence: no index is used twice; no frame is repeated; the loss of one backup or one arbiter takes no healthy viewer's video.

## The two designs

**A. Leases and an arbiter.** The owner sends only under the backup's leases. When either falls silent, the other asks a third node, and the first to ask wins.

**B. The viewer as the arbiter.** Keep the index leases, but have no lease of time and no third node. The backup sends above a fence on every SSRC, so that the viewer's
replay window drops the owner's packets. Once feedback confirms that, it starts at a keyframe that the origin got later.

A was built. B was not: its figures below are a prototype's measured times from a takeover to the first RTCP, on a 40 ms round trip, plus the 320 ms that detection takes.
They are lower bounds, since the first RTCP need not confirm every SSRC.

| Client | Takeover to first RTCP, ms | B: audio gap at least, ms | A: audio gap at a kill, measured, ms |
|---|---|---|---|
| Chromium | 149 to 389 | 469 to 709 | 304 to 447 |
| Firefox | 100 to 197 | 420 to 517 | 331 to 443 |
| Pion | 160 to 252 | 480 to 572 | 334 to 433 |
| libdatachannel | 1,053 to 1,095 | 1,373 to 1,415 | 335 to 434 |
| GStreamer | 230 to 6,447 | 550 to 6,767 | 503 to 600, after its 200 ms jitter buffer |

A's figures are six kills each in `e2e/migration`, with no delay on the path. Its nomination overlaps the last 80 ms of the lease, so a 40 ms round trip would add nothing.
B cannot start audio sooner, because an owner that is only cut off may still be playing the same audio. The target is 500 ms.

B has a second fault. When the backup falls silent, the owner's index lease runs out, and it must either stop a healthy viewer or pass the lease. To pass it safely it must know that
the backup will never send. Feedback shows only that the backup has not sent *yet*: the owner gets its confirmation, then a paused backup wakes, sends above the fence and gets one too.
Closing that needs a deadline on the backup's right, so the keys' safety would rest on clocks, and on every client enforcing a replay window. With GStreamer's 6.4 s for each of the two
confirmations, a lease would have to last 13 s. SRTP allows a jump of 32,767, which at two jumps is about 1,200 packets a second.

B's gain is real: the owner never waits for another node, so a backup and an arbiter that fail together cost nothing at first. That is A's weak point. **A was chosen,** and its one arbiter later became [a panel](arbiters.md).

## What changed from the first sketch of A

| First sketch | Built | Why |
|---|---|---|
| A horizon: a position in each stream | One lease of time for all sessions of a pair of edges | Positions mean nothing across publications, and would need a list for each session. A frame's age already tells when the origin had it. It assumes that clocks run at about one rate, which only order depends on |
| A limit for each SSRC, for SRTCP and for transport-cc | One count of all sealed packets | Each packet advances one index by one at most. So the guard is one comparison for each batch, in `Conn.spend`, which every packet passes |
| Numbered terms that pass from edge to edge | Pacts that end once. The winner enrols each session anew | No reconfiguration is needed. A lost backup, a lost arbiter and a migration are all the same step |
| The owner waits for a first grant | The first lease is free | The backup gets the keys only with that lease, so it cannot know a lower one. Joins and migrations wait for no round trip |
| Pass the horizon when backup and arbiter are both silent | Stop | Order comes before a healthy viewer's video |

## The check

`internal/edge/lease/model_test.go` runs the package's own types for one session, three edges and an arbiter, and searches until it finds no new state. No step is forced and either side
may claim at any moment, so kills, pauses, cuts and all choices of timeouts are included without limit. *Mishaps* are restarts, dropped standbys, lost replies and delayed calls.
A delayed call can arrive at any time and repeatedly, but only one is held at a time. States are compared by a 64-bit hash.

| Pacts | Mishaps | Clock steps | Sends | States | Time |
|---|---|---|---|---|---|
| 1 | 1 | 1 | 3 | 44,270 | 1 s |
| 2 | 0 | 1 | 3 | 64,310 | 1 s |
| 1 | 4 | 1 | 3 | 4,167,801 | 2 min |
| 3 | 0 | 2 | 3 | 6,463,133 | 2 min |
| 2 | 1 | 2 | 3 | 15,278,477 | 5 min |
| 2 | 2 | 1 | 3 | 30,473,783 | 12 min |
| 3 | 1 | 1 | 3 | 67,690,584 | 21 min |

None was unsafe. The same search finds each of six rules broken on purpose: ignoring either lease, starting at once, restarting under the old identity, winning without the arbiter, and sending after a hand-over.
A first version bounded the depth instead, and reached only six steps in two million states.

The model has since gained panels, hand-overs outside pacts, holds that are given anew, and a return to the first edge. It finds a seventh broken rule, a hold's name that is used again.
None of these was unsafe either. Five larger searches, such as two pacts with a mishap and a new hold, were stopped unfinished after 18 minutes on a busy machine.

| Panel | Pacts | Mishaps | New holds | States |
|---|---|---|---|---|
| One arbiter | 1 | 1 | 1 | 1,374,313 |
| One arbiter | 1 | 2 | 0 | 1,572,626 |
| One arbiter | 2 | 0 | 1 | 1,787,171 |
| Two and a tie-breaker | 1 | 1 | 0 | 5,626,788 |
| Empty | 1 | 0 | 1 | 37,186 |

A separate test tries every split of the votes of every panel, and finds exactly one winner.

The model does not run `internal/edge/backup`, which carries the messages, nor the cursors. The simulation covers those, with a tap that fails any run in which an index is used twice.

## What is not proved

- A change of publication is outside the model. The owner used to tell its backup with the next renewal, so frames could repeat if it died in between during a split. It now sends nothing until that lease is granted. A test of `Cover` checks the wait, and no schedule has shown the repeat.
- A machine whose monotonic clock stops, as in a suspended virtual machine, can send past its time lease. Indexes stay safe. Order then rests on the viewer's replay window and the fence of 1,100.
