# A sweep of the fault and overload scenarios

Nobody had run them all since 0f49a61. These runs were on three or eight cores of a 32-core machine that was heavily loaded with other work, and on five successive builds. Most were run once.
A pass there means more than a failure does. Most of `faults/` ran before migration became the default, and must be run again.

## Overload, with doors apart

| Case | Most seated | The release, with combined nodes | First viewers who froze for over 1 s |
|---|---|---|---|
| `stated-bits-10x` | 86 | 80 ([earlier](join-credits.md)) | 0 in three runs |
| `stated-packets-10x` | 127 | 123 (earlier) | 0 in three runs |
| `stated-surge` | 688 | 613 | 0 in two runs |
| `doors-processor-10x` | 196 and 212 in the two later runs | 216, in `processor-2x` | 0 in three runs |
| `stated-kickoff` | 1,500, and nobody was queued | | |
| `stated-bits-10x`, overstated by 30% | 101, and it passed | 85 with the same flag, and it passed | 0 |
| `stated-surge`, overstated by 30% | 713 | 613, and it passed | 0 |

The last run broke P4, which the release did not: 342 refusals said `full` while the paths were about 85% used, and had carried 97%. That has since been [fixed](bugs/full-by-a-cautious-estimate.md).
The processor's row does not show that the fleet carries as many as the release. On these cores the same build varied by more than the difference.

## The failures

| Scenario | What it missed | Cause |
|---|---|---|
| `faults/full-links` | One repeat on the wire, and 3 needless moves | [A discarded keyframe is sent again](bugs/discarded-keyframe-is-sent-again.md). The moves were not traced |
| `faults/edge-third-lost` | A gap of 3.0 s at p99, where 2.5 s is allowed | Not traced. It passed without migration |
| `faults/edge-twice` | 79% of sessions were covered, and 29 starts broke P4 | Those that we read had migrated to the edge that failed next, and took 3.04 s. It passed without migration |
| `faults/full-and-cut` | 57% of sessions were covered | Not traced. Its fleet is full, and it passed without migration |
| `faults/lost-timeline`, `overload/all-edges-killed` | Coverage | Every edge dies, so no backup can survive. Both now lift that threshold. On three cores the second also makes the lab lag |
| `faults/sender-habits`, `faults/sparse-bursts` | P4 and P5; needless moves | Two bugs of migration, which were then fixed |
| `overload/hiccup` | Every viewer of the paused edge moved | The same kind, and fixed |
| `overload/processor-10x`, `processor-2x`, `doors-processor-10x` | 5 to 23 needless moves; once P6, by 19 ms in the case that we read; once the edge was still full at the end | Probably the edge filled while its shared core was fast, and then [sent its newest away](bugs/full-core-or-link.md). They need a quiet machine |
| `overload/surge` | 7 refusals said `full` with room to spare | The estimate of an unstated path |
| `overload/stated-kill-one` | One viewer tried to leave the healthy edge | Not traced |
| `faults/front-door`, `faults/bad-viewers` | Two refusals for the processor; delay and 18 lost frames | Not traced. Both passed on a later build |
| `faults/overload-bitrate` | 1.1% frozen | It was not run here again after the shards began to take the path in order |
| `overload/no-offload`, `faults/relay-trunks` | No valid run | The lab lagged |

On a separate 32-core guest, just before and after [the line at the door](one-wait.md), `all-edges-killed` kept P4 and P5 in three runs of each. Its gap at p99 was 7.6, 5.6 and 10.1 s before, and 5.7, 6.5 and 12.3 s after.
`tidewater`, at 4,000 viewers for 48 s, passed in the three runs in which the host did not take the guest's time: two before, with first frames of 435 and 403 ms, and one after, with 410 ms. The other three failed or were void.

## Every run

The cores are in brackets, and runs are in order. An empty cell was not run.

| Scenario | Before migration was the default | With it |
|---|---|---|
| `faults/bad-neighbours` | passed (8) |  |
| `faults/bad-viewers` | **failed** (8) | passed (3; 400 viewers), passed (8) |
| `faults/door-cut-off` | passed (8) |  |
| `faults/door-woken` | passed (8) |  |
| `faults/drain` | passed (8) |  |
| `faults/edge-cold-surge` | passed (8) |  |
| `faults/edge-crash-loop` | passed (8) | passed (3; 300 viewers) |
| `faults/edge-cut-from-viewers` | passed (8) |  |
| `faults/edge-kill` | passed (8) |  |
| `faults/edge-long-pause` | passed (8) |  |
| `faults/edge-migrate` | passed (3) |  |
| `faults/edge-short-pause` | passed (8) |  |
| `faults/edge-third-lost` | passed (8) | passed (3; 300 viewers), **failed** (8) |
| `faults/edge-twice` | passed (8) | **failed** (3; 300 viewers), **failed** (8) |
| `faults/edge-unfed` | passed (8) |  |
| `faults/edge-woken` | passed (8) |  |
| `faults/far-zones` |  |  |
| `faults/front-door` | **failed** (8) | passed (8) |
| `faults/full-and-cut` | passed (3) | **failed** (3) |
| `faults/full-links` | **failed** (3) | **failed** (3) |
| `faults/gossip-blocked` | passed (8) |  |
| `faults/heavy-loss` | passed (3) |  |
| `faults/lost-timeline` | passed (3) | **failed** (3), passed (3) |
| `faults/misreported-layers` | passed (3) |  |
| `faults/odd-packets` | passed (3) |  |
| `faults/origin-after-edge` | passed (8) |  |
| `faults/origin-all-down` | passed (8) |  |
| `faults/origin-clocks` | passed (8) |  |
| `faults/origin-kill` | passed (8) |  |
| `faults/origin-partition` | passed (8) |  |
| `faults/origin-pause` | passed (8) |  |
| `faults/overload` | passed (8) |  |
| `faults/overload-bitrate` | **failed** (8) |  |
| `faults/overload-catch-up` | passed (3) |  |
| `faults/overload-processor` | passed (8) |  |
| `faults/relay-bad-link` | passed (8) |  |
| `faults/relay-both-parents` | passed (8) |  |
| `faults/relay-kill` | passed (8) |  |
| `faults/relay-last-packet` | passed (8) |  |
| `faults/relay-trunks` | void (8) |  |
| `faults/requests-bunch-up` | passed (3) |  |
| `faults/rolling-restart` |  | passed (8) |
| `faults/sender-back-at-once` | passed (3) |  |
| `faults/sender-faults` |  | passed (8) |
| `faults/sender-habits` |  | **failed** (8), passed (3; 300 viewers) |
| `faults/sender-hears-nothing` | passed (3) |  |
| `faults/sparse-bursts` |  | **failed** (8), passed (3) |
| `faults/standby` | passed (3) |  |
| `faults/standby-requests` | passed (3) |  |
| `faults/thin-links` | passed (3) |  |
| `faults/upgrade` |  |  |
| `overload/all-edges-killed` | **failed** (3), **failed** (3) | void (3) |
| `overload/bits-10x` | passed (3) |  |
| `overload/bits-2x` | passed (3) |  |
| `overload/core-slows` |  | passed (3) |
| `overload/doors-processor-10x` | passed (3) | **failed** (3), **failed** (3) |
| `overload/edge-returns` | passed (3) | passed (3) |
| `overload/even-out` | passed (3) |  |
| `overload/hiccup` | passed (3) | **failed** (3), passed (3) |
| `overload/https-10x` |  |  |
| `overload/https-2x` | passed (3) |  |
| `overload/https-rush` |  |  |
| `overload/kill-one` | passed (3) | passed (3) |
| `overload/no-offload` | **failed** (3) |  |
| `overload/packets-10x` | passed (3) |  |
| `overload/packets-2x` | passed (3) |  |
| `overload/processor-10x` | **failed** (3) | **failed** (3) |
| `overload/processor-2x` | **failed** (3) | passed (3) |
| `overload/stated-bits-10x` | passed (3), passed (3) | passed (3) |
| `overload/stated-kickoff` |  | passed (3) |
| `overload/stated-kill-one` | **failed** (3) | passed (3) |
| `overload/stated-packets-10x` | passed (3), passed (3) | passed (3) |
| `overload/stated-surge` | passed (3) | passed (3) |
| `overload/steady` | passed (3) |  |
| `overload/surge` | **failed** (3) | passed (3) |
| `overload/tabs-closed` | passed (3) | passed (3) |
