# The headline at full size

**Goal.** `spillway-lab run tidewater`, with 5,000 viewers on five edges of one core, exits 0 in three runs that alternate with cb59949.

**It was missed, on delay.** 3,750 passed three times in three, and 4,000 five times in six. At 5,000 the first frame and the gap now hold, and the delay is 116 to 155 ms.
[The latest runs](#the-latest-runs) are at the end. The sections before them are about the first round, in which only 3,000 passed every time.

## The first round

Each commit ran with its own lab, as `spillway-lab run tidewater --edge-cores 1 --viewers N --seed S`, on an idle 32-core EPYC guest whose host had other guests.
Each table had a fresh guest, and its rows are in the order of running. None was void. Times are p99s in ms, and bold ones miss the thresholds:
99% clean, 100 for delay, 250 for keyframes, 500 for the surge's first frame and 2,500 for the gap.

| Commit | Viewers | Seed | Exit | Clean, % | Delay | Keyframes | First frame | Gap | Wire, with IP | Viewers per core used |
|---|---|---|---|---|---|---|---|---|---|---|
| cb59949 | 5,000 | 569169107 | 1 | **28.5** | **407** | **487** | 462 | 1,826 | 1.141 | 1,049 |
| 84d4203 | 5,000 | 995583615 | 1 | 100.0 | **126** | 151 | **757** | 2,029 | 1.147 | 1,458 |
| cb59949 | 5,000 | 749581609 | 1 | **25.5** | **339** | **375** | **650** | 1,667 | 1.141 | 1,202 |
| 84d4203 | 5,000 | 531486655 | 1 | 100.0 | **135** | 167 | **580** | 1,685 | 1.147 | 1,473 |
| cb59949 | 5,000 | 567591749 | 1 | **25.6** | **243** | **291** | **659** | 1,724 | 1.140 | 1,157 |
| 84d4203 | 5,000 | 636478779 | 1 | **97.0** | **185** | 233 | **522** | 1,732 | 1.146 | 1,504 |

| Commit | Viewers | Seed | Exit | Clean, % | Delay | Keyframes | First frame | Gap | Wire, with IP | Viewers per core used |
|---|---|---|---|---|---|---|---|---|---|---|
| 09eaafb | 4,250 | 151887657 | 1 | 99.98 | 94 | 125 | **537** | 1,854 | 1.147 | 1,398 |
| 09eaafb | 4,500 | 239391293 | 1 | 100 | **106** | 145 | **664** | 1,900 | 1.147 | 1,364 |
| 09eaafb | 4,250 | 647442555 | 0 | 99.98 | 83 | 129 | 495 | 1,541 | 1.147 | 1,463 |
| 09eaafb | 4,500 | 407659138 | 1 | 99.84 | **149** | 209 | **555** | 2,072 | 1.146 | 1,363 |
| 09eaafb | 4,250 | 978474635 | 0 | 100 | 77 | 112 | 487 | 1,503 | 1.147 | 1,535 |
| 09eaafb | 4,500 | 399337894 | 1 | **96.91** | **153** | 221 | 465 | 1,567 | 1.147 | 1,295 |

| Commit | Viewers | Seed | Exit | Clean, % | Delay | Keyframes | First frame | Gap | Wire, with IP | Viewers per core used |
|---|---|---|---|---|---|---|---|---|---|---|
| cb59949 | 4,000 | 286352494 | 1 | **27.72** | **431** | **475** | **529** | 1,675 | 1.141 | 1,025 |
| 3879f1b | 4,000 | 362854163 | 1 | 100 | 96 | 129 | **507** | 1,818 | 1.147 | 1,304 |
| cb59949 | 4,000 | 605940962 | 1 | **55.13** | **279** | **443** | **513** | 1,541 | 1.139 | 1,002 |
| 3879f1b | 4,000 | 331119335 | 1 | 100 | 87 | 121 | **571** | 1,803 | 1.147 | 1,312 |
| cb59949 | 4,000 | 964725169 | 1 | **40.90** | **423** | **475** | **2,679** | 1,438 | 1.140 | 1,043 |
| 3879f1b | 4,000 | 261765158 | 1 | 99.98 | 75 | 114 | **504** | 1,672 | 1.147 | 1,394 |

| Commit | Viewers | Seed | Exit | Clean, % | Delay | Keyframes | First frame | Gap | Wire, with IP | Viewers per core used |
|---|---|---|---|---|---|---|---|---|---|---|
| cb59949 | 3,500 | 158203652 | 1 | **14.94** | **351** | **455** | **626** | 1,711 | 1.139 | 923 |
| 3879f1b | 3,500 | 972436067 | 1 | 100 | 65 | 95 | **507** | 1,633 | 1.147 | 1,380 |
| cb59949 | 3,500 | 960376052 | 1 | 100 | **169** | 229 | 404 | 1,480 | 1.138 | 934 |
| 3879f1b | 3,500 | 662412537 | 0 | 100 | 65 | 98 | 467 | 1,370 | 1.147 | 1,453 |
| cb59949 | 3,500 | 700165585 | 1 | **44.17** | **379** | **463** | **1,658** | 1,596 | 1.139 | 914 |
| 3879f1b | 3,500 | 1042433709 | 0 | 100 | 72 | 110 | 470 | 1,404 | 1.147 | 1,285 |

| Commit | Viewers | Seed | Exit | Clean, % | Delay | Keyframes | First frame | Gap | Wire, with IP | Viewers per core used |
|---|---|---|---|---|---|---|---|---|---|---|
| cb59949 | 3,000 | 216632999 | 1 | **66.43** | **411** | **463** | **532** | 1,514 | 1.138 | 1,005 |
| 9ae6fd1 | 3,000 | 305675952 | 0 | 100 | 61 | 85 | 454 | 1,246 | 1.147 | 1,445 |
| 9ae6fd1 | 5,000 | 882443088 | 1 | **98.30** | **183** | 239 | **526** | 2,007 | 1.146 | 1,383 |
| cb59949 | 3,000 | 952793548 | 1 | 100 | **127** | 175 | 434 | 1,315 | 1.138 | 890 |
| 9ae6fd1 | 3,000 | 12656290 | 0 | 100 | 60 | 77 | 434 | 1,159 | 1.147 | 1,412 |
| 9ae6fd1 | 5,000 | 811599678 | 1 | **86.32** | **263** | **311** | **508** | 1,856 | 1.145 | 1,326 |
| cb59949 | 3,000 | 566159067 | 1 | **63.27** | **267** | **347** | 420 | 1,312 | 1.139 | 766 |
| 9ae6fd1 | 3,000 | 353485603 | 0 | 100 | 60 | 81 | 449 | 1,284 | 1.147 | 1,349 |
| 9ae6fd1 | 5,000 | 131890412 | 1 | 100 | **141** | 177 | **524** | 1,842 | 1.146 | 1,474 |

cb59949 broke P4 with seeds 567591749, 605940962 and 964725169; no other run broke a promise.
Its viewers per core are flattered, since it had put many of them on lower layers.

**Wrong guess.** Imitations with one edge had refused newcomers after the kill, and we expected that here. Today's code refused nobody in its 21 runs.

## Why the first frame fails, even at 3,500

Of the slowest 1%, much is spent before load plays a part. In each run 3 to 8 newcomers were answered by the doomed edge in its last 300 ms, and took 1.2 to 2.3 s.
A few more are on thin links that lose a handshake's packets. So the p99 is set by a handful of the rest, and those come in the second after the kill:

- One who tries the dead door first is answered after 170 ms and not 43.
- From 0.5 to 0.9 s after the kill, as the movers arrive, answers take 200 to 420 ms. We take that for offers waiting behind the movers' on the lowered threads, but did not trace it.
- A handshake used to wait behind all movers who had waited 300 ms. `09eaafb` made that a second. With 1,100 viewers on one survivor, one run each, the newcomers
  of the rush's first half second went from 480-755 ms to 423 at worst. But a cluster of 520-600 ms showed a second later, and the surge's p99 was 373 and 370 ms. At full size the gain was not measured by itself.

Not built: spreading the movers' offers over half a second at the client, for which the gap has about that much room, and ranking offers by class at the door.

## Why the delay fails from 4,500

The game's keyframe, every 2 s, makes one round long. We counted a shard's work in steps of 10 ms, with 1,200 viewers on one core, in two runs on a busy machine (delay p99 137 and 315 ms).
That round took about 110 ms, and ticks ran up to 60 to 90 ms late. In the second run, sends were about 55% of it, reading feedback 13% and other threads 7%.
Two viewers in three took a second tick, because the keyframe and a late tick's media outgrow a burst of 128 kB. We reckon that at a tenth of the round.
A larger burst was not tried, since this one [already overflows a default socket buffer](audit.md). Nor were a shorter tick, putting off planning or a slower collector.

The delay's p99 was under 100 ms in every run whose survivors were at most 76% busy afterwards, and over it in every run with one at 79% or more.

In two runs (636478779 and 399337894), the worst delay reached 1.5 and 1.4 s at 67 or 68 s, long after the surge. That is presumably what cost them 3% of the clean viewers. We did not find the cause.

## The latest runs

As above, on idle guests with Zen 3 cores, each table on a fresh one. Columns are the clean share in %, and p99s in ms. No promise broke unless a row says so.

After [the keyframe's round](keyframe-round.md) and [the join queue](join-queue.md) were built, twelve runs at 5,000 all failed:

| Commit | Seed: clean, delay, first frame, gap |
|---|---|
| ede5a94 | 19125987: 66.2, 275, 28,145, 4,215 (starved; P4). 285325199: 84.5, 245, 738, 3,550 (P4). 3196123960: 93.3, 171, 706, 1,937 |
| 43830b3 | 841525231: 96.3, 163, 542, 2,009. 97412260: 90.4, 263, 741, 1,936. 125217308: 70.4, 189, 2,754, 3,394 (starved) |
| 2e2a715 | 1971023905: 99.98, 99, 514, 2,106. 563411393: 97.8, 171, 480, 2,346. 138339183: 98.6, 161, 528, 2,000. 277333452: 93.4, 193, 584, 2,358. 209682193: 99.9, 167, 530, 2,070. 154603618: 85.9, 259, 479, 2,053 |

Before and after [the work on the rush](warm-heap.md). From the seventh run on, the host kept the guest's cores waiting for 146 to 596 s in each pair of runs.

| Commit | Viewers | Seed | Exit | Clean | Delay | First frame | Gap | |
|---|---|---|---|---|---|---|---|---|
| 79550f8 | 4,250 | 78034690 | 1 | 100 | 85 | **519** | 2,129 | |
| 79550f8 | 5,000 | 9200380 | 1 | 99.64 | **124** | **572** | **3,558** | 12 refused |
| 359078f | 4,250 | 233163244 | 0 | 100 | 93 | 414 | 1,821 | |
| 359078f | 5,000 | 195787820 | 1 | 100 | **135** | 457 | 2,048 | |
| 79550f8 | 4,250 | 2770226087 | 0 | 100 | 70 | 459 | 1,914 | |
| 79550f8 | 5,000 | 2172024530 | 0 | 100 | 95 | 486 | 1,861 | |
| 359078f | 4,250 | 167773129 | 0 | 99.98 | 83 | 402 | 1,725 | |
| 359078f | 5,000 | 38620809 | 1 | **6.4** | **463** | **31,264** | **5,022** | Void; P4, P6 |
| 79550f8 | 4,250 | 770917187 | 1 | **24.0** | **371** | **33,384** | **6,950** | Void; P4, P5, P6 |
| 79550f8 | 5,000 | 2671318421 | 1 | **71.5** | **229** | **12,804** | **4,178** | P4 |
| 359078f | 4,250 | 16267566 | 1 | **75.7** | **291** | 497 | **2,526** | |
| 359078f | 5,000 | 1134622121 | 1 | **41.1** | **451** | 483 | 2,021 | P6 |

| Commit | Viewers | Seed | Exit | Clean | Delay | First frame | Gap | |
|---|---|---|---|---|---|---|---|---|
| cb59949 | 5,000 | 1000024384 | 1 | **34.4** | **307** | 413 | 1,768 | 997 refused |
| 03f41f7 | 5,000 | 2741425656 | 1 | 100 | **116** | 439 | 1,953 | |
| 03f41f7 | 4,500 | 1380028173 | 1 | 99.07 | **189** | 489 | **2,615** | |
| 03f41f7 | 4,250 | 2443914319 | 0 | 100 | 84 | 446 | 1,857 | |
| cb59949 | 5,000 | 48219455 | 1 | **35.7** | **259** | **551** | 1,701 | 709 refused; P4 |
| 03f41f7 | 5,000 | 2426610009 | 1 | **97.64** | **151** | 435 | 2,120 | |
| 03f41f7 | 4,500 | 2585016544 | 1 | 99.76 | **133** | 465 | **2,525** | |
| 03f41f7 | 4,250 | 2691832149 | 1 | 99.91 | 86 | **510** | 2,006 | 4 refused; P4, which led to a563f83 |
| cb59949 | 5,000 | 3258518057 | 1 | **37.3** | **335** | **563** | 1,579 | 672 refused; P4 |
| 03f41f7 | 5,000 | 95405330 | 1 | 99.00 | **155** | 448 | 2,310 | |
| 03f41f7 | 4,500 | 1856330862 | 1 | **97.71** | **163** | **534** | 2,471 | |
| 03f41f7 | 4,250 | 1555628122 | 1 | 100 | **115** | **583** | **2,679** | |

| Commit | Viewers | Seed | Exit | Clean | Delay | First frame | Gap | |
|---|---|---|---|---|---|---|---|---|
| cb59949 | 4,000 | 8379490 | 1 | **50.0** | **295** | **1,603** | 1,417 | 129 refused |
| a563f83 | 4,000 | 1701821491 | 0 | 100 | 65 | 425 | 1,737 | |
| a563f83 | 3,750 | 178218190 | 0 | 100 | 67 | 408 | 1,680 | |
| cb59949 | 4,000 | 2021118361 | 1 | **39.9** | **391** | **25,757** | 1,636 | 430 refused |
| a563f83 | 4,000 | 1561717641 | 0 | 99.98 | 79 | 401 | 1,938 | |
| a563f83 | 3,750 | 169956639 | 0 | 100 | 67 | 423 | 1,814 | |
| cb59949 | 4,000 | 948110957 | 1 | **23.3** | **423** | **21,676** | 1,638 | 288 refused |
| a563f83 | 4,000 | 818111108 | 0 | 100 | 67 | 486 | 1,640 | |
| a563f83 | 3,750 | 2681129279 | 0 | 100 | 61 | 416 | 1,773 | |

| Commit | Viewers | Seed | Exit | Clean | Delay | First frame | Gap | |
|---|---|---|---|---|---|---|---|---|
| 85b12c8 | 4,000 | 130449075 | 0 | 100 | 98 | 492 | 1,938 | |
| 85b12c8 | 4,000 | 17625679 | 0 | 100 | 71 | 413 | 1,728 | |
| 85b12c8 | 4,000 | 722528404 | 1 | 99.98 | 98 | **747** | 2,014 | |

On a guest with Zen 5 cores:

| Commit | Viewers | Seed | Exit | Clean | Delay | First frame | Gap | |
|---|---|---|---|---|---|---|---|---|
| a563f83 | 5,000 | 225836645 | 1 | **86.6** | **215** | 496 | 2,327 | P6 twice; not traced |
| a563f83 | 5,000 | 2432220074 | 0 | 100 | 70 | 497 | 2,020 | |
| a563f83 | 5,000 | 2310230667 | 1 | 100 | 75 | **537** | 2,190 | |

## With migration on by default

5,000 viewers, which is 1,000 a core, on Zen 3. The runs alternated, and none passed. Times are p99s in ms, but for the median delay.

| Commit | Clean | Delay, median and p99 | First frame | Video gap | Audio gap | Of the dead edge's viewers, made a request | |
|---|---|---|---|---|---|---|---|
| 0f49a61 | **98.16** | 65, **191** | **518** | 2,105 | | | P4 13 times |
| aeedbe6 | **96.66** | 38, **197** | **2,831** | 1,262 | 1,056 | 0.60% | |
| 0f49a61 | **98.80** | 63, **159** | **560** | **2,758** | | | P4 55 times |
| aeedbe6 | 99.06 | 38, **197** | **531** | 941 | 852 | 0.59% | |
| 0f49a61 | 100 | 62, **120** | under 500 | 1,929 | | | |
| aeedbe6 | 100 | 36, **122** | under 500 | 698 | 527 | 0.60% | |

The failover no longer breaks P4, and its gap has about halved. But the four surviving cores are no less full, so the number of clean viewers has not risen.
The fleet and the lab together used 12% more processor time. The first frames of the first run were not traced.
