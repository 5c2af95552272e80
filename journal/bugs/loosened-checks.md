# Checks were loosened after they failed, or could not fail

Ids: K41; N38 of f187c207

State: partly fixed

Found by: audit.md, strict-judge.md, steady-tests.md and fault-campaign.md

Each check has its first limit again. Three of them still fail, and are expected failures. None breaks a numbered promise. No fix was tried for that of the path's estimator.

## Open

| Check | What the edge does | Expected to fail | Must pass |
|---|---|---|---|
| A crowd of three times the audience, and then no feedback, sets a limit | It sets none, as keyframes had shown the path to carry six times the load. With no keyframes to show that, it sets one 29% below the earlier load, which the check forbids too | `TestSilenceSetsALimitAfterASmallerCrowdToo` | The same with 5 times (it was 100) |
| Large first keyframes leave in 75 ms | Those of four streams take 87 ms. A pace of 2.9 times the layers meets it, and overflows two links of `TestNeitherStartsNorKeyframesOverflowAQueue`, as [3 had](../warm-heap.md) | `TestFirstKeyframesLeaveWithin75Milliseconds` | 90 ms |
| A core that loses a third has lowered 460 of 850 viewers for the next keyframe | It has lowered 444 | `TestACoreThatLosesAThirdLowersEnoughViewersForTheNextKeyframe` | 400 |

## Fixed

- **Newcomers have all their room 22 s after a path overflowed** (`TestNewcomersGetLessOfAPathThatHasLatelyOverflowed`). One overflow took two cuts, and the 20 s of wariness began again at the second. They now count from the first.
- **Keyframes of 300 kB overflow no queue of 30 ms** when the edge stops for a moment (`TestAnEdgeThatStopsForAMomentOverflowsNoShortQueue`). The pacer booked the long train after a late return as if it had left on time,
  so the next trains kept the queue that deep. It now does so only if the return before was late too. Never doing so starved a narrow link at an edge that is always late. With stops of 50 to 400 ms, no packet overflows in 50 runs of each; before, up to 12 did.
- **`odd-packets`** has its floors of 85% and 15% again. The first form was wrong: a dozen random losses, which no server can repair, decided the run. The sender now loses a fixed 2%.
  Every 50th packet was tried first, and gave 88 to 97%, probably because it keeps step with the groups. With uneven gaps, five seeds gave 91 to 93%, and 8 to 9.5% frozen.
- **`door-woken`** was made harder after the runs that it wrongly passed, but had not been tried on the present guards. A build without them failed it on three seeds of three, with 14 to 25 viewers refused; the real one refused none, in one run.
  That build passed every test of `intake`, `frontdoor` and `node`. `TestAWokenDoorServesNoConnectionThatCameEarlyInItsPause` and `TestAWokenEdgeKeepsNoSeatForADoorThatHasStoppedWaiting` now fail on it.
- **Random faults meet a full fleet** in `random-full`. In such a fleet no fault on an edge used to be drawn (`TestRandomFaultsStrikeTheEdgesOfAFullFleet`). Five seeds passed, with 135 to 177 viewers refused in each.

## Loosened by later fixes

Model testers compared each changed test with the one that it replaced.

| Check | What it let pass | Now |
|---|---|---|
| `requireFed` in `treesim` | Once a lack was kept by stream, it saw none. A build that gave up a starved stream's viewers for no gain passed every test | It holds each lack to the same limit. That build fails `TestOneOriginsBadUplinkDisturbsNoOtherStream` |
| `narrows-briefly` | The narrowing was booked as a fault of the only edge. That excused silence to newcomers, gaps until 5 s after it, and `full` for 4 to 5 s | Only a `full` made during it is excused. What that shows is brief-narrowing-darkens.md |
| `TestANodeThatHasLostItsFleetIsReadyOnlyOnceASenderComes` | It waited up to 20 s for the edge to be unfed. Not waiting was wrong too, since a feed counts for 1.25 s | The edge must be unfed 1.5 s after the others have closed. A build that takes 5 s fails |

Two were left as they are. `TestNewcomersGetLessOfAPathThatHasLatelyOverflowed` is its first form, word for word. `wasFullUnmeasured` in the simulation excuses a `full` that the first judge failed, but only where that one was wrong.
In 40 seeds of `medley`, its estimate never put over half a core on a second that was measured at half or less.

**Cost.** A scenario with `random` and more viewers than seats draws other faults from the same seed.

## The review of the checks of f187c207

A model reviewer listed 26 checks that were weakened between 0f49a61 and f187c207. A model reader who had written none of those changes checked each. Names without a package are schedules or known issues of `internal/sim`.

| Row | The change | Verdict | What was run |
|---|---|---|---|
| 1 | Takeover tests wait until no permit is open | Restored beside them. `TestOnlyAFailedOriginsOpenPermitDelaysAStandby` strikes at any moment, and allows the lapse only if an origin fails with its permit open. With 3 s for all, it is [an expected failure](open-permit-stops-requests.md). The random test now waits only for an encoder that must be asked | 100 seeds of each form, and the random test's full seeds |
| 2 | `twin-leaves` got a third origin | Restored beside it, as [an expected failure](no-majority-no-keyframe.md) | 5 seeds of 12 fail |
| 3 | Senders state `trail=0` | Restored beside them. Four schedules keep their limits on the default. A stock standby's takeover does not, and is [an expected failure](takeover-skips-the-default-trail.md). The runbook's test keeps 5.5 s, and the audit's standby keeps `trail=0` | 12 seeds or more of each; 9 of 20 takeovers fail 3 s, and none 5.5 s. `faults/standby-default-trail` fails P6 |
| 4 | The rush had one order of events | Restored and [fixed](mover-queued-at-a-very-slow-edge.md) earlier. Confirmed: the test has the first limits and load, and no expected failure is left | 2,000 orders pass |
| 5 | `scale/event` got a stated path | Restored beside it, as `scale/event-default-path`. It has not run at a size that [showed the bug](loss-burst-stops-migrations.md) | One run of 500 viewers passes |
| 6 | The event was made smaller until it passed | Not right to give as a plain figure. The README now says that it passed once, and could fail | Nothing, since it needs a cluster |
| 7 | An alert in a handshake counts as a reason | Right for P4, as the judge requires that the lab itself struck that edge. That the viewer gets no video is now [an expected failure](edge-dies-in-a-handshake.md) | 40 seeds of 40 show it |
| 8 | `packet-loss` was believed after any loss | Tightened: the link must have lost a repair during that very gap. The limit of 1 s is an expected failure, `a-mobile-viewer-runs-late` | The 20 seeds of `mobile-links` pass |
| 9 | A known issue hid other failures | [Fixed](expected-failures-hid-worse.md) | Four seeds of each such schedule |
| 10 | `measuring` was believed for 10 s | Restored, in the simulation and the lab, and so is [the deleted expected failure](snug-link.md). The lab still believes it during a rush, as it does `full` | 89 to 132 of 360 viewers are refused, in 4 seeds of 4 |
| 11 | `busy` was believed near any fault, and one refusal excused any wait | Tightened. It needs reservations at the edges that have room, or a door that was itself held up. A refusal puts the limit off only until 3 s after the next offer, and excuses a failover only if no edge had room. In the lab, bad viewers explain three seats each | All seeds. That showed three bugs: [at 600 ms](join-across-600-ms.md), [in a rush](rush-during-a-fault.md) and [after a cut](mended-edge-is-still-shunned.md) |
| 12 | `queued` needed one admission, and had no bound | Tightened. The audit asks for the declared rate. The lab and the simulation allow only the time that those ahead take at that rate. The declared rate itself stays, since it is what the manual promises | All seeds. The audit's test had no false reason in 21 runs under load; in one, a request timed out |
| 13 | The audit looks at a gap's first second | Right for a sender that cannot be asked, whose freeze is [a bug with its own test](movers-without-names.md). Restored for any other. A later fault also no longer lengthens the wait for a keyframe | 20 short runs; none has such a freeze |
| 14 | A paused edge's viewers got 430 ms more | The first limit stands beside it for audio, as [an expected failure](paused-edge-costs-more-audio.md). The allowance applies only to a viewer who migrates from a paused edge, and video's has the same cause | 10 seeds of 10 fail 500 ms |
| 15 | `FuzzOneBadPacket` skipped a PPS | Restored earlier: it now allows only that no frame follows. That cost had no known issue, and has one now. It has since been tightened again, to a PPS that no later picture can disprove | With `-fuzz`, it found [the same stop for an SPS](stray-sps-stops-video.md) in 8 s |
| 16 | A schedule lost 13% of its viewers | Restored | 30 seeds pass |
| 17 | `one-layer-core-slows` became an expected failure | Confirmed: the check is unchanged, and the three seeds had passed by luck. Its first seeds must now pass every other check | 5 seeds of 10 fail, in that way alone |
| 18 | A lost zone's test passes over one late start | Confirmed: the schedule bounds that start itself. Late starts at that distance are now [an expected failure](join-across-600-ms.md) too | 10 seeds; one has a late start |
| 19 | Chromium's 5 s were removed | Restored as a part that is reported and fails no run. The bug is [partly fixed](slow-rise-to-a-snug-layer.md) | One run rose in 3.1 s; 300 viewers in the rig |
| 20 | Four expected failures check a stand-in | Right for the lapse of consent, which applies RFC 7675's rule to the wire, and for the waking edge, whose overflow causes the false reason. The other two show bugs of their own. Only the scenarios `scale/event-default-path` and `tournament` can show the bugs that they stood for | 10 seeds of each |
| 21 | Schedules switched P4 to P6 off | Restored. `migrate-twice-in-a-group` bounds every gap, and `migrate-in-pairs` keeps its stock clients. The other three leave out only the stock clients, whose backups or links they take away | 30 seeds or more of each pass |
| 22 | An expected failure was deleted | Restored, with [its known issue](unchecked-sender-is-seldom-asked.md) | It fails as before |
| 23 | Audio lost at moves was not judged | Leaving it out of `audio_lost` was right, since a shorter gap scored worse. Each threshold on a gap in the video now holds for the audio too | `faults/upgrade` passes, with 199 ms of 1 s |
| 24 | A migration during cut calls is not needless | Right. An edge that cannot renew its leases must stop, or two edges would use one SRTP index. Only a migration from that edge is excused, and P6 holds its gap | `TestOnlyAMigrationIsNeededWhenAnEdgesCallsAreCut` |
| 25 | Viewers resume TLS; `processor-2x` ran smaller | Resuming is right, as browsers do it. `processor-2x` still has 440 viewers in its file, so the smaller runs are no pass of it | Read only |
| 26 | Five smaller limits | Restored: 0.2 s of watch time, and 40 edges for 12 s. The window keeps its 4 s: it opens by one for each prompt offer, so 64 offers in 2 s leave no margin for the order of simultaneous events. The 460 lowered viewers are an expected failure, above. The lone viewer keeps 5 s, which is P5's own limit | The two pass, the first in 60 runs. With 2 s restored, about one run in eight failed, as with 63 for 64. The lone viewer takes 4.62 s in one seed |

**Review.** A model reviewer who did not write the change compared the other tests and judges with those of 872eb005. No test that passed at f187c207 has become an expected failure under its name, and no scenario of that release has changed.

- `TestSeats` raced its own goodbye. It now waits for the reply to that, and keeps its 50 ms.
- The test of the window is as it was at f187c207, with 4 s. That is looser than its first form, which does not pass steadily.
- CI runs the audit with `-untimed`, so there its judge fails only on P1, P2 or a wrong stream. That passes over a real regression: a drain now freezes a stock encoder's viewers for over 3 s, and `TestTheTreeFails` fails on that without the flag. It passed at f187c207.
- `default-trail-takeover` adds the trail to every limit on a gap. The same schedule with the plain limits stands beside it as an expected failure.
- The simulation's check of `busy` is stricter, but for one case. An edge's path now bears it out at 65% and not 75%, and so do its seats, if that edge is the door or the offer waited for a second.

## The review of the changes since 61bcaf98

A model who did not write the changes read the tests, judges and scenarios that lost or changed lines up to c1ed2346, and ran the first forms of those below. Those that are not named are as strict as before, or only follow a change of the interface.
Tests that were both added and changed in that span were read only in part.

### Looser, and left so

| Check | The change | The first form today |
|---|---|---|
| `thick-crowd-is-refused` | The thick stream grew from 54 to 66 times the thin one, and keyframes shrank to the size of other frames | 11 seeds of 24 fail, and 6 with only the keyframes restored: thin viewers are refused beside a thick crowd. The size had to grow, since a third viewer fitted. Whether those 6 refusals are true was not traced, and they have no expected failure |
| `halved-link` | Its queues began at 100 ms, then 150, and now 200, each time after it failed | 1 of 24 fails. [The bug](halved-link-with-a-short-queue.md) is open, and no schedule has 110 to 200 ms |
| `evensOut` in the lab's judge | A move after a stay of 20 s is not needless, if the new edge has even one viewer fewer | Read only. `needless_moves` and `left_healthy_edge` can no longer see viewers who are passed around every 20 s. That case has no test |
| `migrate-owner-fails` | Its viewers are pinned, so none is moved for balance | 9 of 24 fail, only as "asked again". Every limit on a gap holds |
| `migrate-edge-stutters` | Its peers have too few viewers for the edge to be found degraded | All 24 fail, only as "migrated", which is now wanted. Every limit on a gap holds |
| `zone-is-lost` | Status is checked in half of the seeds, 2 s later | 200 pass. It had failed by chance, and nothing has fixed that race, so it is not restored |
| `narrows-with-sound` | An inquiry that keeps its session is not "asked again" | Read only. It is right, as inquiries are new |
| The overload controller's | The stated path fell from 200 to 177 Mbit/s, so that the old counts hold as edges fill more. Lowered viewers are weighed by what they save | At 200, four tests fail, as more viewers fit. The weighing makes the floors stricter and the ceiling of 480 looser |
| A bucket's outage | The export's end is compared with what the packager confirmed, and not with the sender's last 30 frames | Read only. A tail that the packager never stored now passes |
| A hidden tab's failover | It sets `adaptive: false` | Read only. It no longer tests the default player, which takes only audio there |

`TestMostCrowdsFillAnUnstatedLinkAndKeepTheirPictures` is new and slack: it allows each fault in 8 runs of 24, where its comment expects a tenth. `narrows-tightly` tolerates a long gap, with no known issue of its own.
`congested-zone-appeals` is new too. It forgets its viewers before the end, so only their frames are judged, and it loses a few sessions.

### Restored or tightened

| Check | What it let pass | Now |
|---|---|---|
| The browser's test of a history | Its 1 s became 0.4 s, which is the least that the player reports, so any report passed | 1 s again, unless the page itself measured under 1.3 s. 20 runs under load pass |
| The other three schedules of a thick stream | Their keyframes had shrunk too, without need | Restored; 200 seeds of each pass |
| `TestChildrenWithVeryLongStepsAreNotTakenForAFullLink` | 40 seeds became 12 | 40 pass |
| `watcher.Ended` | It takes `too-many-screens` from any viewer with a token, and the first screens left unjudged | None of those may be ended; 200 seeds of both schedules pass |
| The handshake's tests | A build that did not compare the Finished passed them all | `TestASealedFinishedOfAnotherTranscriptDoesNotCount` fails on it |

### As strict, or stricter

- **A witness whose own socket overflowed** is no longer judged on its wire. One such loss voids the run, and its decoder and its indexes are still judged.
- **The early return of `hasRoom`** gives the same verdicts: no edge takes away more than its seats, and `forgiven` never exceeds the margin.
- **The memo of `saturated`** does too, since a series is read by whole seconds.
- **The senders' lag** no longer voids a run once that has ended. It misses only a frame that is still overdue at the end, and a late sender can only harm the server's figures.
- **The judge of HLS** only gained rules. The encoders' tests follow the gateway's new conversions, and still require its refusal where it cannot convert.
- **The lost zones** are stricter. Two expected failures and a standing one now pass, and a cut has 0.5 or 0.6 s where it had 6.5 or 7. The appeal keeps its limits, with 6 seeds in place of 12.
- **`TestLargeTree`** keeps 20 kB with busy edges. The longer limit on real time applies only from `-nodes 250`.
- **`withoutLowerLayers`** keeps five schedules' edges full, now that movers fit on lower layers. The test of renewed terms needs its second stream to bring a migration about, and the raised priority after a lost sender avoids a true refusal.

### The lab's large runs

- **`scale/zone` has no witness in the lost zone,** since its witnesses are `local`. No migration there is judged on the wire, or for P7. Every viewer's decoder and SRTP indexes are.
- **`beside` leaves placement out.** Every viewer names its edge, so the surge tests no door's choice, nobody is moved for balance, and `left_healthy_edge` is easier. Edges are 28% full, and reports come every 400 ms.
- **The record holds neither the delays between the zones nor `--awake`.** The scenario passes as well without delays. Spinning cores wake sooner than a user's would, so a figure of delay must say that they spun.
- Time that is stolen from a spinner counts as busy. That overstates the load and can lower a measured speed, and no verdict reads it. The rule on stolen time acts only before a run.

### The handshake

The fingerprint, the CertificateVerify and the Finished are checked, over the whole transcript, and no step can be skipped. Fragments are bounded. Repeats and backups send the same sealed bytes, so no nonce serves two texts.
Builds without the fingerprint, the signature, the epoch or the record's number each fail a test. One mistake was found: [repeated hellos were amplified](repeated-hellos-were-amplified.md).

[The journal](../join-cost.md#fifth-look-our-own-steps) does show that the library misses 1,100 joins a second, with 610 to 680 in three runs. Our own steps miss it too, with 809 to 934. Over HTTPS, by which browsers join, their 3% is within the runs' spread.

## The review of the changes since 1e3d747d

A model who wrote none of the changes found these looser. [The second reading](../second-reading-0.8.md) has every verdict.

| Check | The change | Now | What was run |
|---|---|---|---|
| `thin-sessions-outgrow-a-path` | It failed 2 seeds of 200, and its 80 to 100 sessions became 70 to 85 | Restored. The refusal is [an open bug](loss-burst-stops-migrations.md) with an expected failure, and a redrawn seed can still meet it | 12 seeds pass |
| `zone-wakes-beside-full-links` | Its links were set to 70% after it had failed at 80%, which the journal did not say. The bug had no expected failure | Restored, and 85% is an expected failure. A redrawn seed can still fail | 1 seed of 48 fails at 80%, and 4 of 10 at 85% |
| The recordings' mock store | Two new tests that delete objects turned off its check that a journal names only what the store has | In those, a journal may name only what the store has ever been given | Both pass |
| `receipts.test.js` | Three requests had 25 s in all, and then 25 s each. A server that asked half as often passed | The second and the third share 25 s, and take about 20. The first form also counted the first join, which left it 2 s to spare | 10 runs in each browser pass, five at a time beside other work |
| `TestIngestReturnsToTheFullSize` | As an expected failure it allowed 10 s. With the fix it got a minute | Left. No time is promised, and a trial that fails on a busy machine doubles the pause. A build that takes four times as long passes | The return took 13.4 to 13.7 s in four runs on one core, so the first form fails |
| `lines.test.js`, adding and dropping streams | It required one offer in all, and now none after the join | Left. Another test requires one offer of Chromium, but this one no longer sees a needless second offer in Firefox's join. That the hedge caused those is a guess | Read only |
| The outside check's bytes | They could be 15% above the payload that arrived. After a run with 16%, that became 20% | Left, since the harness is not kept. An edge rightly counts what it sent into a cut, but only that world needed the allowance. So the check shows no more than that bytes are within 20% | Read only |
| The outside check's watch time | It now allows 3 s after a sender has gone | Left, and right: [the manual](../../docs/reference/formats.md) counts a session for that long | Read only |
