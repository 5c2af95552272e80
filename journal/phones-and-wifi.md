# Viewers on phones and Wi-Fi

## The links, fixed before any tuning

`lab/link/network.go` holds the ranges. Each setting is drawn by itself, evenly on a logarithmic scale.

| | Slowest rate, Mbit/s | Swing | Round trip, ms | Jitter, ms | Loss | Burst | Queue, ms | Stall, ms | One in |
|---|---|---|---|---|---|---|---|---|---|
| 4G | 0.7 to 40 | 1.5 to 10 | 40 to 160 | 5 to 40 | 0.02 to 1.5% | 1 to 4 | 200 to 1,500 | 50 to 250 | 3 to 60 s |
| 5G | 3 to 150 | 1.5 to 10 | 20 to 80 | 2 to 20 | 0.01 to 0.5% | 1 to 4 | 100 to 800 | 30 to 150 | 5 to 60 s |
| Wi-Fi | 1.5 to 100 | 1.1 to 4 | 10 to 80 | 3 to 60 | 0.05 to 2.5% | 1 to 5 | 50 to 500 | 40 to 300 | 3 to 60 s |

What they rest on:

| Source | What we read | Sets |
|---|---|---|
| The five LTE downlink traces in `github.com/ravinet/mahimahi` (Winstein, Sivaraman and Balakrishnan, NSDI 2013), which we summed up by the second | Means of 4.6 to 16.7 Mbit/s. From one second to the next the rate changes by 1.1 to 1.3 times at the median, and 1.7 to 3.2 at p90. Within 40 s the fastest second is 7 to 30 times the slowest. 99% of gaps are under 9 to 20 ms; 9 to 47 a minute are over 100 ms, and up to 0.9 over 1 s | 4G's lower rates, the steps of a swing, its span, jitter and stalls |
| The README of "Traces on Orange 4G commercial network" (2022) | Means of 40 to 220 Mbit/s at rest, and 45 on a motorway | 4G's upper rates |
| Rizvi, Heidemann and Plonka, arXiv 2507.18834, the abstract | About 60% of mobile users see under 50 Mbit/s, and only the best 5% a least latency under 20 ms | 5G's rates and least round trip |
| "WiFi can be the weakest link of round trip network latency in the wild", the abstract | On a campus, the Wi-Fi hop takes over 20 ms for half of all packets, and over 100 ms for a tenth | Wi-Fi's jitter and stalls |
| sarodeoverwireless.com, "Why every home needs a Wi-Fi mesh" (one home, 24 hours) | Round trips at p99 of 90 ms with a mesh, and over 500 ms without | Wi-Fi's stalls |

**Our own estimates,** for which we opened no measurement: all loss, bursts and queues; the upper round trips; Wi-Fi's rates and swing; 5G's swing, jitter and stalls.

The population is kinder than the driving traces in one way: it has no outage over 300 ms. One of a second freezes any picture that is under a second behind live.
A layer is due if the link's *slowest* rate carries it with a third to spare, which asks little of a link that swings; so we also give the rate shown.

## What single viewers showed

The rig (`internal/edge/sender/population_test.go`) plays an edge's real viewer, the lab's link and our assembler in virtual time, at about 60 ms a link.

| Link | Trace | Cause |
|---|---|---|
| 7 Mbit/s, 30 ms of jitter | The estimate stood at 4.1 for 7 s, and was then doubled twice on a guess | A low layer's trains are shorter than the jitter, so they prove only a lower bound |
| 700 kbit/s, 200 ms | 600 ms of queue before the first report; then a pace of 480 kbit/s for a stream of 500 | The opening pace had no window, and the pace eased for a queue that was long gone. Each hole was repaired three or four times |
| 2.5 Mbit/s for a layer of 2 | Up on a lucky train, down on "backlog" | The pace fell to 85% of the link in each keyframe, and 1.2 s of backlog counted as congestion |
| A fall from 3 to 1 Mbit/s | The estimate stood at 6 for a second, and 143 packets overflowed | Only twelve slow trains could lower it, and the pacer never heard of the queue |
| A tight uplink | Keyframes 100 to 200 ms apart | See below |

## The design

- **Jitter is measured where we cannot have queued,** on trains that left after the last had time to clear the bottleneck.
- **A busy spell gives the rate itself,** if it is much longer than the jitter and our own packets lengthened the queue. Where there is none, padding makes one.
- **The pacer models the queue, and each report corrects it.** So a wrong rate costs a round trip of error, not a full queue.

Clean viewers of 200, with one part taken out:

| | Phones | Jitter | Snug | Mbit/s at 2.5 |
|---|---|---|---|---|
| Everything | 99.0% | 99.0% | 95.5% | 1.99 |
| No search with padding | 96.4% | **5.0%** | 95.5% | 1.99 |
| The pacer is not corrected | 99.5% | 96.5% | 92.5% | 2.00 |
| No busy spells | 98.4% | 98.5% | 91.0% | 1.99 |
| Every request is repaired again | 99.0% | 97.5% | **85.5%** | 1.99 |
| No step up to 88% | 99.0% | 99.0% | 95.5% | **1.03** |

On 2,000 fresh links of the population, clean viewers went from 91.2 to 99.6% and the rate shown from 4.51 to 4.98 Mbit/s. **Frozen time rose from 0.59 to 0.89%,** the price of
higher layers on links that swing. A viewer with receiver reports only, on 3.5 Mbit/s, also got worse: frozen 21% of its first minute, from 18. The estimator's time fell by 42 to 48% in three
alternating runs, because an unbroken report is read a train at a time. Learning a queue's depth took the mix's thin viewers from 36.5 to 20.5 sending visits a second.

**Wrong on the way.**

- Jitter as "delay that the last packet does not explain" reads a third of the truth, since packets that keep their order hide each other's. Jitter then passed for a busy link, and 60 Mbit/s measured as 2.5.
- A pacer that keeps a queue hides the least delay, which crept up by that queue every 2 s until the link overflowed. Its clock now stands while we hide it.
- Another session's queue at a drain passed for 85 ms of jitter, and a backlog left no train to correct that by. Arrivals that keep the bottleneck's time now cap it.
- Taking a train's head for a packet of mean size measured Chromium's link 5% low, since H.264's parameter sets lead. The rig, with VP8, never showed that.
- Looking for a lost last packet after 150 ms instead of 500 changed nothing on the tight uplink, and was dropped.

## Against other estimators

Commit `d653b8f` has both rivals in the same rig. Pion's GCC is its own code under a virtual clock; it does not probe, so we padded it up to its target, and paced at 1.5 times.
LiveKit is our model of its send-side estimator and allocator, from the defaults in its source at `788d4c354`: no pacer, and the wanted layer until there is congestion. It is not LiveKit, whose default is REMB.
Clean, Mbit/s shown and frozen time, on 400 links of the population and 60 of the others:

| | Ours | GCC from 2 Mbit/s | GCC from 10 | LiveKit's model |
|---|---|---|---|---|
| Phones | 99%, 4.90, 0.8% | 41%, 3.13, 0.4% | 48%, 3.58, 4.1% | 76%, 4.59, 2.6% |
| Jitter and loss | 100%, 4.00, 3.5% | 2%, 2.02, 5.6% | 13%, 2.93, 16% | 25%, 3.70, 13% |
| Snug | 92%, 0.50, 18% | 68%, 0.50, 23% | 70%, 0.50, 22% | 70%, 0.50, 24% |
| 2.5 Mbit/s: Mbit/s, switches a minute | 1.99, 1.6 | 0.57, 14 | 0.53, 5.1 | 0.53, 4.5 |
| The mix's thin viewers | 100%, 2.00, 0.1% | 57%, 1.69, 1.0% | 7%, 1.42, 9.2% | 45%, 1.97, 6.0% |
| µs a second for a viewer of the mix | 6 to 7 | 1,010 to 1,200 | | 92 to 117, mostly Pion's parser |

GCC is made to steer an encoder that can follow it at once. Here each cut costs a layer, and the way back is longer than the next cut is away.

## Three ways to start a joiner

In the same commit. Clean viewers of 1,000 on the snug link, and the mean time to a picture:

| | Alone | While others ask for keyframes too |
|---|---|---|
| **From the cache** | 97.7%, 1.25 s | 97.0%, 1.26 s |
| Wait up to 1.5 s for a fresh keyframe | 99.0%, 1.28 s | 97.2%, 1.72 s; 13 over 3 s |
| The cached keyframe alone, until the next | 98.1%, 1.24 s | 74.5%, 1.24 s |

The other two win only while the gate is open, which in an audience it never is, and they ask for a keyframe at every join. The old group was not the trouble: the flood and the repeats were.

## A tight uplink

It was a loop. A refused repair froze a viewer, who asked for a keyframe until one *arrived*, so the request outlived the keyframe that answered it. The gate timed its beat by when keyframes were whole, which
varies by 200 ms there, so it lost the beat and asked just beside it. Two keyframes queued, everyone ran late, and more repairs were refused. Now such requests stop at the edge, the beat comes from
timestamps, and with a short period on such an uplink the gate does not ask at all.

What is left is arithmetic. A keyframe that lost a packet on the uplink reaches the edge 600 ms late or more, takes the viewer's link 170, and the frames behind it have one round trip left, or none.

| A repair that would come over 0.9 s behind the sender | Clean | P6 |
|---|---|---|
| Always sent, up to 1.2 s (three seeds) | 97.5 to 99% | Broken by two frames in every run, by 20 to 80 ms |
| **Sent once the picture has stood for 375 ms** (the last three seeds) | 86 to 96.5% | Kept; earlier versions broke it by a frame in one run of three |
| The same for keyframes too | 2.5 to 66% | Kept twice, then gaps over 3 s |

The middle row keeps the promise's letter, which lets a picture catch up after a stall, by making that viewer wait up to 250 ms longer than it need. A viewer would prefer the first row.

Those were the seeds that we tuned on. Five fresh ones gave 93.5, 93.5, 86.5, 67.5 and 66.5% clean, and in two of them one viewer broke P6, by up to 0.43 s. **So the aim of 90% with no broken promise is missed.**
A keyframe's delay on the uplink is the same for the whole audience, and we take it that one slow keyframe freezes most of those who lose a packet just behind it; the last two runs were not traced.
Fresh seeds also showed two faults, each leaving under 30% clean. The edge took itself for overloaded at a fifth of a core, and then gave no repair extra time. And two requests
before the beat was known hid it for good, so the gate now looks for it among the last five keyframes.

## The hold was the wrong cure

Holding a repair kept the letter of P6 at the viewer's cost, and the snug link missed its 90% with it: 90.1, 89.0 and 86.3% clean on three fresh seeds, two of which broke a promise.

The rig had said 97%, and we had put the difference down to set-up and churn. It was the sender. The lab's makes its stated rate with its own keyframes, so those that it is asked for come on top, 16% in all; the rig's
had been scaled for a keyframe every 2 s. With that mended, and stays of 20 s, the rig gave 84%. Traces of its frozen viewers then showed three things.

- **A request beyond the pacer's allowance was dropped.** The link takes four or five repairs at once. The rest waited for the viewer to ask again, a quarter of a second later, while frames that it could not use filled the link.
- **The Go client gave a hole two requests,** since its 700 ms were chosen for a 40 ms round trip. That also lost whole starts.
- **The gate asked every 2.25 s beside a period of 4 s,** so keyframes came every 1.4 s, some 50 ms apart. The link was 96% full, and its backlog of 0.5 to 0.7 s left no time for a repair.

Clean viewers of the rig's snug link, of 1,000 to 6,000:

| | Clean | Verdict |
|---|---|---|
| With the hold | 84.0% | |
| Without it | 88.3% | It made viewers run out of patience, and as many frames were late with it as without |
| **And repairs queue ahead of new frames** | 94.3% | Kept. With the hold, 90.0% |
| **And the client asks for six round trips,** unless a keyframe waits behind the hole | 96.8% | Kept |
| **And the gate counts a long period's keyframes as answers** | 98.8% | Kept; frozen time fell from 21 to 17% |
| With the queue, a second request gets two copies | 90.5% | Our first idea. This link has no room for them |
| Without the queue, every repair goes twice | 81.6% | The same |
| With the queue, repeated requests are ignored for a whole round trip | 89.8% | It also ignores the request that follows a lost repair |
| Or for only 0.4 of one | 96.2% | Not taken: four times as many viewers had a late frame |

The gate's change is for periods over its window only. With a period of 2 s the same rule would stop all requests in a storm, and movers would wait longer for it.

On the tight uplink the queue alone gave 96.5 to 100% clean, but four runs of eight broke P6, each for three viewers and by 0 to 94 ms. All were the first or second frame behind a keyframe that had come 0.8 s late, and had one
repair. Once that loss has happened nothing is right: sending is late, holding is later, and refusing costs the group. So those frames **go twice beforehand** (`protect.go`), on links that lose packets and have room.
That left one viewer in eight runs, 3 ms late. On the snug link, where there is no room, such copies cost 6 points.

Ten fresh seeds of each in the lab, with everything:

| | Clean | Runs that broke a promise |
|---|---|---|
| `links/snug` | 95.6 to 96.7% | None |
| `links/tight-uplink` | 97 to 100% | None |

One more fault showed in the traces of slow starts. A viewer without its start asks for a keyframe every 200 ms, and each request began the resend of 32 packets again, which takes this link 400 ms. Requests that crossed a resend are now ignored.

## What remains

- A late frame is rare, not impossible: the rig still has 5 in 3,000 viewers of the snug link, counting those that a lost repair would excuse.
- On that link, 1 to 2% of joins take over 3 s. Nearly all lost a burst of set-up packets, where each retry has two chances in three of being lost too.
- Two of the four links in 3,000 that froze in the rig played in Chromium with gaps of at most 0.6 and 0.97 s, and five and seven switches in 40 s.
