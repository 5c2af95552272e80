# A second sweep of the scenarios, with migration

This follows [the first](scenario-sweep.md). The runs were on successive builds, on eight cores of a heavily loaded machine unless the table says otherwise. Most scenarios ran once.
The builds after the first two logged every sample of the overload controller.

## What failed in its last run

| Scenario | What it missed |
|---|---|
| `faults/far-zones` | [Coverage of a lost zone](bugs/a-lost-zone-is-not-covered.md). All promises were kept |
| `faults/door-cut-off` | [23 needless moves](bugs/cut-calls-make-viewers-ask-again.md) |
| `faults/thin-links` | P6: in each of two runs, one of 45 viewers with two streams froze for 3.2 to 3.9 s after its link narrowed. Not traced |
| `faults/overload-processor` | P6, 83 times, and 1.8% of the first viewers were not clean. The shard lost up to half of its core to other work, and stayed 230 ms late for 3 s |
| `overload/processor-2x` | 5 needless moves. The first viewers took 86% of the core, where the scenario assumes 70%. Eight were shed, and five came back to the same edge |
| `faults/origin-all-down` | The edges used 12% more processor time in the outage than before it. Not traced |
| `faults/sender-back-at-once`, `faults/edge-twice` | Coverage, and P4 in the second. Both ran before second backups could take over, and not again here |

`faults/relay-trunks` at full size, `faults/relay-last-packet` and `overload/https-10x` need more than eight cores. Two cores do not carry even 200 viewers of the Tidewater mix on this machine, so most of those runs were void.

Not run: `faults/edge-cut-from-viewers`, `edge-kill`, `edge-long-pause`, `edge-short-pause`, `edge-unfed`, `edge-woken` and `full-and-cut`.

## Two of those, traced later

`faults/sender-back-at-once` passed its next two runs, with seeds 1 and 2. It needed no further change once second backups could take over.

`faults/origin-all-down` [still misses its threshold](bugs/outage-costs-more-than-sending.md) in most runs.

## Every run, in order

| Scenario | Runs |
|---|---|
| `faults/bad-neighbours` | passed (200 viewers; 2 cores) |
| `faults/bad-viewers` | void (200 viewers; 2 cores) |
| `faults/door-cut-off` | **failed** (200 viewers; 2 cores), **failed**, **failed** |
| `faults/door-woken` | passed (200 viewers; 2 cores) |
| `faults/drain` | void (200 viewers; 2 cores) |
| `faults/edge-cold-surge` | void (200 viewers; 2 cores) |
| `faults/edge-crash-loop` | void (200 viewers; 2 cores) |
| `faults/edge-migrate` | passed (2 cores) |
| `faults/edge-third-lost` | void (200 viewers; 2 cores) |
| `faults/edge-twice` | **failed** (200 viewers; 2 cores) |
| `faults/far-zones` | **failed**, **failed** |
| `faults/front-door` | void (200 viewers; 2 cores) |
| `faults/full-links` | **failed**, **failed**, **failed**, **failed**, passed |
| `faults/gossip-blocked` | passed |
| `faults/heavy-loss` | passed (2 cores) |
| `faults/lost-timeline` | passed (2 cores) |
| `faults/misreported-layers` | passed (2 cores) |
| `faults/odd-packets` | passed (2 cores) |
| `faults/origin-after-edge` | passed |
| `faults/origin-all-down` | **failed** |
| `faults/origin-clocks` | passed |
| `faults/origin-kill` | passed |
| `faults/origin-partition` | passed |
| `faults/origin-pause` | passed |
| `faults/overload` | passed |
| `faults/overload-bitrate` | passed |
| `faults/overload-catch-up` | passed (2 cores) |
| `faults/overload-processor` | **failed** |
| `faults/relay-bad-link` | passed |
| `faults/relay-both-parents` | passed |
| `faults/relay-kill` | passed |
| `faults/relay-last-packet` | void |
| `faults/relay-trunks` | void, passed (400 viewers) |
| `faults/requests-bunch-up` | passed (2 cores) |
| `faults/rolling-restart` | void (200 viewers; 2 cores) |
| `faults/sender-back-at-once` | **failed** (2 cores) |
| `faults/sender-faults` | void (200 viewers; 2 cores) |
| `faults/sender-habits` | passed (200 viewers; 2 cores) |
| `faults/sender-hears-nothing` | passed (2 cores) |
| `faults/sparse-bursts` | passed (2 cores) |
| `faults/standby` | passed (2 cores) |
| `faults/standby-requests` | passed (2 cores) |
| `faults/thin-links` | **failed** (2 cores), **failed** |
| `faults/upgrade` | passed |
| `overload/all-edges-killed` | passed |
| `overload/bits-10x` | passed (2 cores), passed (2 cores) |
| `overload/bits-2x` | passed (2 cores), passed (2 cores) |
| `overload/core-slows` | passed |
| `overload/doors-processor-10x` | passed |
| `overload/edge-returns` | passed (2 cores) |
| `overload/even-out` | passed (2 cores) |
| `overload/hiccup` | passed (2 cores) |
| `overload/https-10x` | void |
| `overload/https-2x` | passed |
| `overload/https-rush` | **failed**, passed |
| `overload/kill-one` | passed |
| `overload/no-offload` | **failed**, passed |
| `overload/packets-10x` | passed (2 cores), passed (2 cores) |
| `overload/packets-2x` | passed (2 cores), passed (2 cores) |
| `overload/processor-10x` | **failed**, passed |
| `overload/processor-2x` | **failed** |
| `overload/stated-bits-10x` | passed (2 cores) |
| `overload/stated-kickoff` | passed |
| `overload/stated-kill-one` | passed |
| `overload/stated-packets-10x` | void (2 cores), passed |
| `overload/stated-surge` | passed |
| `overload/steady` | passed (2 cores), passed (2 cores) |
| `overload/surge` | passed |
| `overload/tabs-closed` | passed (2 cores), passed (2 cores) |
