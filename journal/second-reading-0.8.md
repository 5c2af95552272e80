# A second reading of 0.8's checks

A model who wrote none of the changes read each test, judge and scenario that lost or changed lines since 1e3d747d, up to 029b09aa. No file in `scenarios/` changed, and no passing test became an expected failure.
Files that only gained tests were searched for skips and expected failures, and read only in part. Verdicts are from reading, unless they give a run.

## Looser

[The record of loosened checks](bugs/loosened-checks.md#the-review-of-the-changes-since-1e3d747d) has the details and the runs.

| Check | Now |
|---|---|
| `thin-sessions-outgrow-a-path`, cut from 80–100 sessions to 70–85 | Restored |
| `zone-wakes-beside-full-links`, set to 70% after failures at 80% | Restored, with an expected failure at 85% |
| The mock store, which skipped its check of journals in two new tests | Restored |
| `TestIngestReturnsToTheFullSize`, from 10 s to a minute | Left, since the return takes 13 s |
| `receipts.test.js`, from 25 s in all to 25 s for each request | Tightened |
| `lines.test.js`, which no longer counts a join's offers | Left |
| The outside check's two tolerances | Left, since its harness is not kept |

## As strict, or stricter

| Check | Verdict | Why |
|---|---|---|
| `lab/check/indexes.go` | Stricter | The old and the new placing differ only where they are a whole wrap apart. A woken sender goes on from its own last index, which is then the nearer. One that is handed the session back was misplaced, and its real reuses were missed |
| The rest of `lab/check` | As strict | `struck` is only exported |
| `lab/run`, `lab/record` | As strict | They gain figures that no verdict reads, and refuse a run that lacks ports. Spinners no longer die early |
| `sentTwice` in the simulation | Stricter | It also counts an old session's late frames, which it had ignored |
| `split-drain-trailing` | As strict | It seats more viewers only in runs that had failed for having nobody to judge. All other runs are as they were |
| `edgeLosesItsCalls` | As strict | The same cut, moved into a helper |
| `a-policer-gives-no-warning` | As strict | An expected failure searches 100 seeds in place of 20. It excuses nothing more |
| `fillJoinQueue` | Stricter | Movers go before newcomers, so senders and the door meet a harder queue. The refusal that the test waits for is its premise. No test here has a queue of newcomers alone any more |
| `recovery.test.js` | Stricter | A token of 1 s could end before it was shown, so the old test was wrong. The new one requires that the origin accepts it, and a last renewal too. Its waits are the same |
| `publish.test.js` | Stricter | An expected failure now passes, with three more angles |
| VP8's `-cpu-used` | As strict | No assertion changed. It tries one clip in place of a chance one. The clip that failed is lost, but its pictures had decoded the same |
| `TestExportLeavesOutWhatALifecycleRuleHasDeleted` | Stricter | An expected failure now passes, and compares the pictures. The first 10 may be missing |
| `TestBurstsMakeWayForARushWhereOnlyTheBitsAreStated` | As strict | It follows a new constant, still by equality, and has two more cases |
| `outlier_test.go` | As strict | Its loads now have dates |
| `e2e/upgrade` | As strict | The same programs are built before the tests. No limit changed |
| `.ci/run` | As strict | It gains a step |
| `door_role_test.go`, `rivals_test.go`, `voting_test.go`, `layers_test.go`, `connection.test.js`, `camera-to-screen.js` | As strict | They follow moved names, a new call and a moved page |

**The index tap is still a guess in one case.** A sender that is handed a session back after a jump is misplaced if its own last index happens to be nearer, a whole wrap lower. That takes about 65,536 packets elsewhere, give or take the jump. It can then give a false report or miss a true one, as it did before.

## The product's changes since 14c28157

These were read, and not run. No mistake was found.

- **Unwell edges.** No verdict rests on a load from before the trouble. An edge that hears from under half of its peers, or under ten, gives none until the others' loads lapse. An edge whose processor has become slow counts as crowded, and so is not left as a whole unless its peers have seats for all.
- **The six protocols that left `node`.** Each field that they now copy is set before the copy is made. The calls' names, the order of starting and closing, and the constants are the same.
- **Dismissing backups before a move.** Every way to depart goes through the wait, and each tick resumes it. It has no time limit of its own: it ends with the backup's confirmation or with the pact.
- **Also read:** the reason that an edge gives for an end, the look-ahead over a batch of datagrams, the dates of loads, sessions' turns for backups, the packager's drain, held orders and lifecycle rules, growing conversions, and the entrusting of totals in a drain. The path's estimator was only skimmed.
