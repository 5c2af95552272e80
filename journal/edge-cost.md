# What is left to save on an edge

**Problem.** The headline needs 1,050 clean viewers a core on Zen 3, so each survivor carries 1,313. The delay's p99 holds only while a core is under about 76% busy, which allows 580 µs for a second of a viewer.
0f49a61 took 670 to 760 on quiet hosts. Backups, audio repair and the audience's counts had since added to that.

## The profile

One Zen 5 core, 1,300 viewers of the mix, on a guest whose other cores were busy. Both builds had lowered some viewers, and the newer had lowered more. So compare the rows that do not grow with bytes.

| µs for a second of a viewer | 0f49a61 | Before this work |
|---|---|---|
| kB sent; sends | 794; 25.0 | 671; 23.9 |
| The kernel's sends: the receiver's half of loopback, and freeing the pages | 118 | 114 |
| The same: allocating, zeroing and filling pages | 69 | 59 |
| The same: the call, the route, IP and the device | 120 | 112 |
| Sealing | 107 | 91 |
| Ticks: choosing frames, planning trains, waiting for state | 113 | 112 |
| Feedback: Go; the kernel | 53; 17 | 54; 21 |
| Naps and Go's scheduler | 23 | 25 |
| The feed | 19 | 22 |
| The collector; the rest | 8; 16 | 14; 16 |
| All | 663 | 637 |

Sends and sealing are three fifths, and no function of ours but the cipher is over 1.5%.

## Measuring a change of 1%

One build costs from 620 to 1,000 µs on these guests, by the hour. Two edges on one core, which [had agreed within 1%](cache-misses.md), differed by up to 4% on a busy host.

What worked was to switch every option on or off at random inside one running edge, each 400 ms, and to note the process's time and traffic in each slice.
A robust regression of the differences between neighbouring slices then gives all options' gains from one run. An option that does nothing measured 0.0% and -0.7%, so that is the resolution.
The edges had 850 or 900 viewers and a fixed tick of 66 ms: 220 s on Zen 5, and 660 s on Zen 3. [The trials' code](edge-cost-trials.patch) is kept as it ran, in four patches that do not apply together.

## Each change by itself

| Change | Zen 3 | Zen 5 | Kept |
|---|---|---|---|
| A short tick for steady viewers, as an upper bound: no checks at all, and a cursor of three lines | -3.5% | | No |
| **The same through the usual cursor, and with the lease checked** | -0.6%, on starved cores | | Yes |
| Flush at 512 kB, not 192 | -2.8% | +1.7% | No |
| **Flush at 352 kB** | -1.5%, on starved cores | | Yes |
| Naps of 8 ms, not 3 | -1.3% | -2.8% | No |
| **Naps of 6 ms, with over 800 viewers** | -0.5%, on starved cores | | Yes |
| **An early end to the search for trains, a row without pointers, a heap without interfaces, and one system call fewer in most flushes** | -2.2, -2.2 and -3.5% in pairs on a busy host | | Yes |
| **A cached frame keeps its size,** which each tick had added up for the latest keyframe | | Under 1%, by the profile | Yes |
| A socket filter drops three large reports in four | -2.0% | -2.1% | No. It cannot tell a roomy link from one that needs its reports, short of compiling a new filter many times a second |
| Padding without a budget | -1.1% | | No. The wire then takes about 1.157 times the media |
| A report is opened every 400 ms, not every 264 | -0.7% | -0.2% | No |
| The next viewer's state is fetched 16 lines at a time, between this one's packets | -0.7% | -0.4% | No |
| The socket and the feed are read every 3 ms at most | -0.5% | -1.0% | No |
| A roomy link's repairs wait for its next tick | -0.2% | -1.1% | No. They would be 33 ms later |
| A tick of 76 ms, not 66 | -0.1% | | No |
| A table finds a skipped report in one cache miss, not six | 0.0% | -0.6% | No |

These showed no gain in pairs, which resolve only about 3%: sealing a whole pass after all its ticks, a NACK that brings its viewer's tick forward, profile-guided optimisation, and two forms of Karatsuba's product in the hash.
Karatsuba was also level in the cipher's own benchmark on Zen 5, at both widths.

## The short tick

A viewer is steady while it is live on the layers that it wants, its link has three times their rate, and its edge is over half busy. Four ticks in five then only check the lease and pass frames on.
The fifth is a full one, and chooses layers. Any event makes the next tick a full one: a lowered layer, a drain, a queued repair, loss, silence, or a frame that has waited 150 ms.
The schedule `steady-links-narrow` passes 60 seeds, and fails if a viewer stays steady.

**Wrong guess.** We expected 70 to 100 µs from compact state that is walked in order, with no timer heap or maps. The parts of that idea were built one by one, and together they are worth about 30.
The heap was 5 µs and the map 6. Waiting for a viewer's state was 20, but hiding that wait gained at most 5. So the state was not laid out again.

**Wrong guess.** A longer tick saves nothing, because a send holds 54 packets and a viewer of four streams has 59 in 66 ms. A send is worth about 7 µs on Zen 3, and a tick by itself very little.

The rows marked "starved" are from 320 s on a host that kept the guest's cores waiting over a quarter of the time. Those edges were often late, and a late edge gives no short ticks, so that row may understate its gain.

## The headline

**The target was missed, and the number of clean viewers has not risen.** Zen 3, three alternating runs. Both sizes ran at once, on 16 cores each, which probably makes a viewer dearer than in a lone run. Times are p99s in ms.

| Viewers a core | Build | Seed | Clean, % | Delay | First frame | Video gap | Audio gap | Froze; low; refused | Broken |
|---|---|---|---|---|---|---|---|---|---|
| 1,050 | 0f49a61 | 24345 | 73.1 | 283 | 7,775 | 3,229 | | 43; 925; 445 | P4 |
| 1,050 | 3dc1a11 | 15485 | 65.5 | 249 | 30,192 | 1,948 | 1,063 | 457; 881; 473 | P4 |
| 1,050 | 0f49a61 | 18775 | 63.2 | 251 | 2,769 | 2,811 | | 73; 1,782; 76 | |
| 1,050 | 3dc1a11 | 16734 | 64.3 | 259 | 19,713 | 1,630 | 839 | 248; 1,056; 573 | P4, P6 |
| 1,050 | 0f49a61 | 2661 | 83.4 | 299 | 2,639 | 2,803 | | 285; 541; 46 | P4, P6 |
| 1,050 | 3dc1a11 | 19515 | 81.4 | 283 | 5,331 | 979 | 786 | 32; 637; 308 | |
| 850 | 0f49a61 | 15937 | 100 | 149 | 481 | 1,999 | | | |
| 850 | 3dc1a11 | 17456 | 96.1 | 153 | 483 | 1,856 | 835 | 164; 0; 0 | |
| 850 | 0f49a61 | 17526 | 100 | 145 | 411 | 2,056 | | | |
| 850 | 3dc1a11 | 27690 | 96.5 | 169 | 608 | 1,320 | 652 | 151; 0; 0 | |
| 850 | 0f49a61 | 29200 | 100 | 115 | 457 | 1,935 | | | |
| 850 | 3dc1a11 | 23263 | 97.4 | 199 | 521 | 779 | 560 | 9; 101; 0 | |

At 850 the newer build is worse: [migrated viewers freeze a second time](bugs/second-freeze-after-a-migration.md). The fleet and the lab together still take 11% more processor time than with 0f49a61, which was not traced.
Nine further runs, at 900 and 1,050 a core, were on hosts that kept the cores waiting for 66 to 620 s a run. None of the seven whose share we saw was over 58% clean.
Three alternating runs at 800 a core met such a host too, and four of the six were void. They were 87, 84 and 49% clean, and 0f49a61's were 0, 88 and 81%. The full headline was not run on Zen 5.

**Why 1,050 is out of reach on these guests.** The floor alone takes 440 to 541 µs on Zen 3, and the headline allows 580. An edge takes 648 to 750. The upper bounds of all options above add up to about 15%, and we kept about a third of that.
Then the surge comes on top. A profile by the second, of three edges of which one was killed, gave these shares of a survivor's core:

| % of a core | Before the surge | In it, at 27 joins a second | The second after the kill | Settled |
|---|---|---|---|---|
| Handshakes and HTTP | 0 | 6 | 6 | 1 |
| Backups, and calls between nodes | 1 | 5 | 11 | 1 |
| The collector | 0 | 2 | 6 | 1 |
| The feed; Go's scheduler | 3; 3 | 3; 4 | 3; 4 | 3; 4 |

A collection takes 60 ms, and came every 3 s in the surge and every 5 to 8 s after it. With forced collections, a slice's latest tick was 51 ms late at the median, against 9 without.
The shard lost 27 ms of that while it waited to get its thread back from Go's scheduler. Not renewing its time slice gave 30 ms on Zen 5, but nothing on starved Zen 3 cores.
On those, one, two and three spare threads gave 68, 86 and 116 ms. One spare thread had [delayed failovers before](keyframe-round.md), so nothing was changed. It deserves another trial now that most failovers need no handshake.

## Eight cores

`spillway-lab run bench/cost --duration 30s` with 6,400 viewers on 8 cores, and then 800 on one, three times, beside other benchmarks.

| Viewers for each core used: of 8, of 1 | Eight cores carry, by cost | Clean on 8 cores | Its delay, p99 | The host kept the cores waiting |
|---|---|---|---|---|
| 1,261, 1,429 | 7.1 times | 49%; void | 319 ms | 58 s |
| 1,368, 1,594 | 6.9 times | 74%; P6 broke | 363 ms | 39 s |
| 1,272, 1,852 | 5.5 times | 100% | 89 ms | 2 s |

So 7.5 times is not shown. Only the last run is sound. In it eight cores did carry eight times the viewers, but at 63% busy against 43%. Neighbouring virtual cores may share a real one, which we did not check.

## A second look, on Xeon and Zen 3

The question was why the new code served about 5% fewer viewers a core than 1483a7da, and what else could go. One edge had a core of a Xeon guest (family 6, model 207) and met what a survivor meets.
These are µs for a second of a viewer, under `perf`, from one run each. The host took up to a third of the guest's time, so only the shares are sound.

| | 1483a7da, 1,000 viewers | Now, 900 viewers |
|---|---|---|
| The kernel's sends | 266 | 262 |
| Of that, zeroing the pages that it allocates | 82 | 80 |
| Sealing | 105 | 106 |
| Ticks, without those | 106 | 121, with 4 for the trace |
| Of that, the checks of a session's backups | 11 | 14 |
| Feedback and checks: Go; the kernel | 44; 20 | 47; 19 |
| The feed | 16 | 18 |
| Other threads: the control loop, lists of streams, Go's scheduler | 27 | 42 |
| **All** | **591** | **624** |

**So the 5% is real, and has no one cause.** About a third is the control loop, which now samples more of each viewer and walks the audience a second time to compare the edge with its peers. The rest is in the full ticks, at 1 to 3 µs for each new check.

**The roofline** on this processor is the kernel's sends, sealing, the kernel's receiving and the feed: 410 µs, which allows 1,480 viewers a core. The edge is at 1.5 times that. What lies between is spread over some eighty functions, of which only the prefetch and the writing of headers take over 1%.

**The keyframe's round sets the limit, and it is nearly all bytes.** In traces on Zen 3, the shard had 85 to 96% of its core in those rounds, and other threads 4 to 7%. A survivor passes up to about 75% busy.
The guests move a survivor of 1,060 viewers between 66 and 90% busy within ten minutes, with no stolen time to show for it. That is more than all of the changes below together.

| Change | Gain by itself | Kept |
|---|---|---|
| [Frames' memory is used again](reused-frames.md) | One collection fewer from the surge on | Yes |
| Slots of feedback are used again | 1.3 MB of garbage a second for 1,000 viewers, by the profile | Yes |
| Late packets are looked at frame by frame | The search for each packet took 6% of a shard whose viewers were catching up | Yes |
| A cursor that has reached its hand-over searches no frames | 1.5% of a shard with some hundred such viewers | Yes |
| The heap is backed from 25% busy, not 40% | Not measured. The headline's edges are 35 to 46% busy before the surge, so some were backed only in it | Yes |
| The shard never renews its time slice, beside edges that do in the same runs | Ahead in three runs, and level in the next four | No |
| [Karatsuba's product on AVX2](karatsuba.patch) | 150 ns a packet at best on Zen 3, for 156: half a per cent of an edge | No |

Not built: serving first the viewers who were asked for the shortest playout delay. In `tidewater` those are the witnesses, so it would lower the figure and not the audience's delay.

**Memory** stays at 87 kB a viewer, by one run. About 42 kB are live: histories 7.5, the link's ledger 5.3, keys 6.3, streams and the session 7.5, and for 15 s an idle connection at the door.
The rest is the collector's headroom of a half, and stacks. Reaching 64 kB needs a headroom of a quarter and 8 kB less state. We did not double the collections for that.

### The headline's runs

`tidewater` ran on guests with 32 Zen 3 cores. The runs of each row alternated on one guest, but not every run of ours had a partner. Each entry is the clean share in %, and the p99s of delay and of the surge's first frame in ms.
A star marks a run in which the host kept the guest's cores waiting for over 15 s in all. The second and third guests' builds had a trace of ticks, and the variants of the table above on some edges.

| Viewers a core | 1483a7da | Ours |
|---|---|---|
| 600; 750; 900, before this work | 100, 62, 413; 100, 105, 453; 96, 185, 466 | 100, 79, 625; 89, 209, 687; 69, 295, 463 |
| 800 | 71, 223, 12,798\*; 100, 107, 449\* | 87, 187, 3,006\*; 99.98, 122, 584\*; **100, 84, 401**; 100, 91, 600 |
| 850 | **100, 82, 414**; **100, 91, 417** | **99.98, 81, 419**; 100, 111, 514; 96, 255, 650; 90, 243, 657 |
| 850, 7dae8029 | 100, 114, 410 | 100, 117, 477; 100, 147, 541; 100, 115, 416 |
| 800, 987d10e6 | 15, 347, 9,164\*; 20, 307, 29,405\*; **100, 83, 421** | 11, 471, 33,686\*; 28, 327, 31,151\*; 90, 287, 464 |

Bold runs passed, and so did the release's at 600. **No size passed three times of three, and the headline has not risen.** The last guest's first three runs broke P4, and two of them P6.

Without the starred runs and the first row, the release passed 3 of 4 and ours 2 of 10. That is more than 5% of cost explains. In some of our failures the host was slow from the start, by the edges' time before the surge and by the cipher's benchmark.
But it never struck the release so, in fewer runs. A further regression is not ruled out, and the next step is ten pairs at 750 on a quiet host.

The surge's first frame is always near its limit. At 850, 17 viewers may take over 500 ms. Six to nine were answered by the edge in its last 0.2 s, and up to six lost packets of their handshake on a thin link.
So a few slow answers in the half second after the takeover fail the run, and ours had those more often.

In our run with 96% clean, one of the four survivors had no viewers at the end, and the others had 1,400 each. Its log was not kept. We take it to have been left as degraded, and no later run showed that or a crash.

### Seven pairs at 750

1e3d747d and 1483a7da then alternated on one quiet guest of Zen 3, with 3,750 viewers and the seeds 701 to 707. The entries are as above, with the viewers for each edge core used at the end.

| 1483a7da | 1e3d747d |
|---|---|
| **100, 77, 419**; 1,274 | **100, 75, 402**; 1,318 |
| **100, 70, 416**; 1,439 | **100, 73, 432**; 1,282 |
| 91, 247, 528; 1,191 | 71, 331, 613; 1,034 |
| **100, 74, 432**; 1,390 | **100, 75, 410**; 1,359 |
| **100, 69, 402**; 1,465 | **99.97, 73, 398**; 1,290 |
| **100, 73, 406**; 1,485 | **100, 70, 398**; 1,400 |
| **100, 69, 399**; 1,487 | **100, 73, 399**; 1,315 |

Both hold 750 in six runs of seven, and no promise broke. The medians of the cost are 9% apart. That lies within the release's own range, but ours cost more in six pairs of the seven.
