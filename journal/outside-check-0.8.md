# The outside check of 0.8

A model that wrote none of the code listed what the brief and the manual promise, recorded what clients sent and got while nodes failed, and judged that record. It spent its time on what [the first check](outside-check.md) had not tried.

All 24 worlds ran on **6e26a97f**, and most once before on 14c28157. Six ran again on **92130f14**, after the fixes below. [The check after the last fixes](#after-the-last-fixes) is at the end, and the sections before it describe these earlier runs.

It found no breach of P1 to P3. It found seven faults in recordings and the API, of which three are fixed.

## Method

A *world* is a fleet of 2 to 12 real processes. Each has a network namespace of its own, behind one router that can cut or lose packets. Faults are scripted, and a world lasts up to three minutes. Six worlds shared three cores of a Xeon (family 6, model 207).

Senders are stock Pion, with three layers of 90 to 630 kbit/s and audio. Each frame holds its number, its reference and a checksum. Viewers are stock Pion clients that never ask again, and the public Go client. There are up to 36 in a world, and 40 joining at once in the handshakes' world. The store is SeaweedFS.
The judge is in Python, and reads only the clients' records, the API's answers, webhooks and exported files. The harness is rough, and is not kept in the repository.

## Promises

| Promise | How it was tried | Verdict |
|---|---|---|
| P1, P2 | Every frame at every viewer, 2.07 million in all. On lossy links a stock viewer is judged only for repeats | Hold |
| P3 | Every request at every sender | Holds |
| P4 | Stock viewers join while a zone is lost, and while an edge is unwell | Holds |
| P5, and a lost zone costs 3 s at most | Zone a, then b, then a again is killed, darkened or cut from the fleet, with its sender. Each returns for 28 s. 18 stock viewers and 6 of ours | Hold. The longest freeze was 2.4 s, and nobody stayed dark |
| An unwell edge is left, and others do not notice | It loses 30% of its packets, drops those over 900 bytes, stalls for 0.45 s in every 0.7 s, or narrows to 700 kbit/s | Holds. The longest freezes in three runs were 0.7, 1.9, 0.5 and 4.4 s. The last breaks P6, as [the known issues](../docs/known-issues.md) say |
| Stock clients complete the handshake | Chromium, Firefox (audio only), GStreamer, libdatachannel and Pion, with none, or 15 to 40%, of DTLS datagrams lost | 626 of 630 connected. With 25% lost upward, GStreamer failed 6 of 60, and 10 of 60 with 0.7.1. In the traces that were read, fragments were still missing at the limit of 6 s |
| Bad input gets a clear error, and changes nothing | 56 bad requests, and five wrong kinds of token | Holds, but `?holder=%zz` is ignored, and lists everybody |
| A walk through pages has each session once | Pages of two from any node, while an edge is killed, paused or drained | Holds. A walk that lacked some named the dead edge in `unreached` |
| After a 204 a session is over, and our client stops | Its edge is killed, paused or cut off, before or after. Its goodbye is lost. The door cannot reach its edge | Holds, [but not across a split](bugs/ended-viewer-asks-across-a-split.md) |
| Orders outlast restarts | Empty and old disks, all nodes killed, all origins and packagers replaced under new names, and opposite orders on both sides of a split | Hold, [but for a moment on an old disk](bugs/old-disk-obeys-an-old-order.md) |
| A standby goes on air and back, and repeats nothing | The same faults, and the chosen sender's origin dies | Holds |
| Usage only rises | 5,278 readings at all nodes, with one and three origins, through kills, splits, and old and empty disks | Holds where `unreached` is empty. [Other readings can be lower](bugs/usage-is-lower-in-a-fault.md) |
| Usage is right | Against the clients' records, with an edge paused, cut off or drained, and origins that each ran without the other | Holds. Watch time was within 3% with an edge's faults, and bytes 10 to 16% above the payload that arrived |
| `screens` | The old screen's edge is killed or paused, other nodes are paused, or a split parts the two. With and without migration | The old one ends within 2.2 s, and a failover is no new screen. [One that is ended in a split can come back](bugs/ended-viewer-asks-across-a-split.md) until the heal |
| `until`, `streams`, `max_layer` | Through failover and renewal, in HLS playlists, and with 12 bad claims | Hold |
| A site's keys | Three algorithms, a wrong audience, rotation, and an outage across a restart | Hold |
| An outage of the store loses nothing | It is killed, paused and cut off, and the packager is killed meanwhile. The export is compared with what was sent | Holds |
| A drain leaves a packager empty | It is drained during an outage, or just after the stream's end | Failed twice. [Fixed](bugs/drain-leaves-the-spool.md) |
| Holes are told, and two packagers fill each other's | Kills with kept, empty and old disks | Hold |
| `recording.ready` comes, and is true | The same, with all origins down, and with a store that comes back empty | It was false after the store's loss, which is [fixed](bugs/emptied-store-spoils-the-rest.md). It [never comes](bugs/drain-leaves-the-spool.md) if the disk is lost just after the end. It took 27 s in calm, and 41 s after a stop through the API that followed the store's restart |
| A history explains a complaint | After a migration, a player's report and a drain | Holds. A `sub` such as `José N` is no holder, so it cannot be looked up by name |
| The example back end runs an event while an edge, an origin and the store are killed | All its addresses, before and after those three kills at once, with 12 viewers and an ffmpeg sender besides | **Holds.** The longest freeze was 0.76 s, the bill only rose, and the recording lacked only the takeovers. It sold tickets for an empty account and for negative seconds, which doors refuse |

## What the judge got wrong

- The first runs were starved by other programs. They showed stock viewers' frames out of order, refusals and a short walk, none of which came back on free cores. The judge now says when its clients have lagged.
- It counted a holder twice when our client opened a second session in a drain. It now counts sessions.
- It took a playlist's rendition reports for access to higher layers. Those playlists get 403.
- It rounded the times of readings, so that some from before an order seemed to come after it.
- It allowed bytes 15% above the payload that arrived, and an edge that could not reach its viewers had sent 16% more. It now allows 20%.
- It did not allow for the 3 s in which a session counts after its sender has gone.

## Not tried

Large audiences, pages of thousands, full bitrates and overload. Relays, and so P7. P6's limit on lag. Delay on any link, since the kernel had no `netem`. Wrong clocks, a power cut that drops unsynced writes, and a fleet with nodes of 0.7.1.
Our browser player, the fleet page, HLS playback, the gateway, revocation, the admin listener's TLS, the autoscaler's rule, webhooks' `Retry-After` and 410, lifecycle rules, and any store but SeaweedFS.

## After the last fixes

Another model that wrote none of the code ran all 24 worlds on **450ce568**, twelve at a time on nine cores. It ran them again on **7c300587**, which changes how a drain hands its totals over.
**Two worlds failed in both runs.** Neither run found a breach of P1 to P3. Only seven worlds ran on the later f842f63f, and none tries its change to revocations.

| | 450ce568 | 7c300587 |
|---|---|---|
| Frames judged | 2.00 million | 2.07 million |
| `renew` | **Failed.** A recording [stopped 3.06 s after its order](bugs/recording-stops-late.md), where the reference says 2 s. This is new | **Failed** in the same way, at 3.03 s |
| `s3-packager` | **Failed,** as [is known](bugs/drain-leaves-the-spool.md). After a disk was lost at a stream's end, `recording.ready` never came, so no event told of the holes | **Failed** in the same way |
| `alone` and `onair`, which failed before their fixes | Passed | Passed |
| The other 20 worlds | Passed | Passed |
| Worlds whose clients were starved | None | Seven, each within its first 17 s. They passed. On f842f63f they passed again, unstarved, with all seven side by side |
| Longest freeze as a zone is lost or returns | 2.42 s | 2.98 s |
| Longest freeze at an unwell edge | 3.35 s, on the narrowed link. That passes the world's limit of 5 s, but [breaks P6](bugs/narrowed-edge-is-left-late.md) | 2.67 s |
| Stock clients that completed the handshake. With loss, the world lets a fifth of each kind fail, or two | 623 of 630 | 623 of 630 |

These four ran once each on 450ce568, one at a time. The last two are scripts that reproduced faults of 0.7.1, and take no seed.

| Run | Result |
|---|---|
| `faults/door-cut-off`, seed 58213 | Passed, with all seven promises kept. Five of 1,500 viewers were refused, and the longest gap in a failover was 1.1 s |
| `faults/far-zones`, seed 58217 | Passed. The longest gap in a failover was 2.2 s. P3 was untested, since no request reached a sender |
| A zone with three quarters of the audience loses power | Passed. None of its 54 Go clients and 28 stock viewers stayed dark, and the longest freeze was 0.9 s. The script does not judge stock newcomers, most of whom ask the dead door and get no answer |
| An edge stops for 0.6 s in every 1.1 s | Passed. It was found degraded and emptied. Its 21 viewers were frozen for 5.4% of the time, against 45% with 0.7.1, and the others not at all |

### What the manual promises beyond these checks

P1 to P7 are all in the lists above, though P7 and P6's limit on lag only as not tried. The manual's pages on the API, tokens, webhooks, recordings, HLS, migration, standbys and running a fleet were read against those lists and [the first check's](outside-check.md). The reference pages were not.
The manual also promises the following, which neither check lists as tried. Only the project's own tests can speak for them.

- Viewers go home and move to new edges with no gap.
- An overloaded edge takes its steps in order, and `--when-full`, `--reserve-edges` and the declared rates of admission hold.
- A rotation of the cluster secret drops no session, and an upgrade or a rollback freezes video for under a second.
- Timed messages come once and in order. Captions, rewind and retention work.
- A standby that states no trail is closed, and `spillway check` measures trails.
- Only a partition's majority sends webhooks, and a gateway's `feed.*` events come.
- A full or failing disk stops no live viewer.
- AV1, H.265, several codecs in one stream, media over TCP and TURN, `--acme` and `--xdp` work.
