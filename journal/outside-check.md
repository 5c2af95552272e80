# The outside check

The lab and the simulations were written with the product, so they share its blind spots. This check starts from the manual instead. It lists what is promised, records what clients
send and get while nodes fail, and judges those records with code that the project does not use.

**[The final check](#the-final-check) failed in all three seeds,** each time on the same two bugs. It found no breach of P1 to P3.

## Method

Each *world* is a fleet of 5 to 14 real processes. Every node and every group of clients has a network namespace of its own, behind one router. A seed chooses the faults:
kills, pauses, repeated stalls, drains, one-way and two-way cuts, loss, narrow links, and old or empty disks. Most come in pairs. A world lasts one to three minutes.
The seed does not fix the timing, so a second run of a seed can differ.

Senders write the frame's number, its reference, its capture time and a checksum into each frame. Where ffmpeg encodes, frames are looked up by their checksums, or carry their number in their pixels.
Viewers are stock Pion clients that keep every packet and never ask again, the public Go client, Chromium, and an HLS reader with its own MP4 parser.
The judge is in Python, and shares no code with the project. Most senders and some viewers do use the project's Go client. The harness is rough, and is not kept in the repository.

| Finding | Meaning | Fails a run |
|---|---|---|
| Wrong | A breach of P1 to P3 or of access, a false reason, lost data, a wrong count or a crash | Yes |
| Dark | A connected viewer never got video, or never got it back | Yes |
| Late | A missed time limit of P4 to P7 | No, because a starved machine also causes these. Each is still a broken promise unless that explains it |

The tables count findings. One finding can cover several viewers who met the same fault.

## Promises and worlds

| Promise | World | What is checked |
|---|---|---|
| P1 and P2: no damaged, undecodable, repeated or reordered frame | All with viewers | Every frame of video and audio |
| P3: one keyframe request in 2 s | All with WHIP senders | Requests at the sender, and on the wire for a stock sender |
| P1 to P3 under any faults | `storm`, `rapid` | Random faults of nodes and senders, and splits. In `rapid`, each recovery is interrupted by the next fault. Waits are not judged |
| P4: video or a reason in 3 s; a stock client whose edge fails in its handshake gets an alert | `edges`, and the six *join worlds*: `cutjoin`, `paircut`, `shortcut`, `cutkill`, `drainjoin`, `drainonly` | A fault strikes while 12 or 24 stock clients are joining |
| P5 and migration, also for stock clients | `edges`, `homes`, `interim` | Thirteen kinds of failure of one or two edges |
| P6 | `relays` | Faults of relays and origins, with a limit of 3 s |
| P7 | `isolation` | 48 viewers lose up to 30% of their packets, stall, vanish or ask for keyframes. Eight witnesses must lose nothing and never freeze for 1 s. The sender gets no NACK, and traffic upstream grows by under a fifth |
| `full`, `queued` and `busy` | `crowd` | About 220 viewers ask for 180 seats within a second. `full` must be true, and exactly the seats must fill |
| A drain loses no frame; rolling restarts | `rolling` | Every node is drained and restarted in turn |
| Browsers | `browser` | Chromium's pixels, in a plain WHEP page and in our player, fed by ffmpeg over RTMP |
| Far zones | `far` | A round trip of 160 to 300 ms with up to 1% loss, and faults of the far zone's relays and edges |
| SRT and RTMP | `gateway` | Real H.264 through faults of the gateway, origins and edges |
| HLS, recordings and export | `hls` | P1 and P2 through splits and packagers' deaths. Both packagers must give the same bytes |
| Revocation | `revoke` | Revoked holders try six doors throughout restarts with old and empty disks |
| Webhooks | `hooks`, `hookstorm` | Every start and end arrives, through failures of origins and of the receiver. `hooks` also checks signatures |
| Audience counts and the session log | `edges`, `homes` | Counts, peaks and watch time against the clients' own records |
| Streams on demand | `demand` | By the kernel's counters, an unwatched stream reaches no edge and a small audience's reaches three. First viewers start in time as relays fail |

**Not checked:** more than about 250 viewers at once, full bitrates, overloaded cores, an upgrade between two different builds, Firefox, the loss of a whole zone, timed data, captions, rewind, retention,
and whether `queued` and `busy` are true.

## What it found

| Bug | First seen in seed | State |
|---|---|---|
| A backup without the keys aborted a session that had connected. Its nomination took the client's feedback away from the edge that served it, and five viewers lost their video for good | 9341 | [Partly fixed](bugs/edge-dies-in-a-handshake.md) |
| After a brief cut, the edge and its backup each left the alert to the other, and two viewers got none | 9341 | [Fixed](bugs/edge-dies-in-a-handshake.md) |
| A Pion client that connects very quickly checks no backup, and so cannot migrate. That is the probable cause of the one viewer who connected and got nothing | 9341 | [Fixed](bugs/pion-connects-before-it-checks-a-backup.md) |
| An edge that stalls repeatedly delays a start to 3.7 s | 9341 | [Open](bugs/stuttering-edge-holds-its-joiners.md) |
| A drain ended the sessions of stock clients that were connecting | 11 | [Fixed](bugs/drain-ends-connecting-sessions.md) |
| A migrated Go client played a second of audio twice, which breaks P2 | 4417 | [Fixed](bugs/migrated-session-hints-zero.md) |
| A session that is handed over before its first frame starts after 3.5 s | 67 | [Open](bugs/early-hand-over-skips-the-cache.md) |
| A sender that was on air for 4 s at a cut-off origin had no webhook | 68 | [Fixed](bugs/brief-sender-has-no-webhook.md) |
| A session that migrates just after it connects is missing from its broadcast's total | 77 | [Open](bugs/young-session-is-not-counted.md) |
| A frame came 1.05 s late when a relay's uplink narrowed | 24876 | [Open](bugs/narrowed-relay-makes-a-frame-late.md) |

Random worlds found each bug once, and a directed world then made it common. The repeated audio showed in one viewer of about 780. The first two directed worlds for it showed nothing:
one had a single stream, and the other had the slow stream first. With the quick stream first, it showed in 15 viewers of 36.

## Runs while the fixes were made

The machine was shared, and its load average reached 185 on 32 cores. A run marked *starved* had too few cores for its worlds, and its clients recorded stalls of their own of 0.2 s or more.
That starvation caused a finding is an inference, except where the table says how it was traced.

| Seed | Commit | Worlds | Wrong, dark, late | Cause |
|---|---|---|---|---|
| 7101, 7102 | 3dc1a114 | The first worlds | Not kept | No breach of P1 to P3 |
| 8213 | 33e50da8 | The first worlds | Not kept | No breach of P1 to P3. The judge took the packager's deliberate silence for damaged audio |
| 9341 | bfc2281e | The first eight | 0, 1, 4 | The first four bugs above. Two failed home edges also left six viewers dark, and voters without disks lost revocations. Both were known, and are now fixed and judged |
| 11 | bfc2281e | Four join worlds | 0, 5, 7 | The handshake bugs and the drain. Starved |
| 21 | bfc2281e | `far`, `rolling` | 0, 0, 0 | |
| 22 | bfc2281e | `browser`, `demand` | 0, 0, 0 | |
| 23 | bfc2281e | `isolation` | 1, 0, 0 | One NACK as the sender connected, before any viewer. P7 allows 50 packets. The check now begins with the first viewer |
| 24 | bfc2281e | `crowd` | 0, 0, 0 | |
| 31 | 396b3477 | 4 × `hookstorm` | 0, 0, 0 | |
| 32 | 396b3477 | `revoke`, `homes`, `hooks` | 0, 0, 0 | |
| 4417 | 396b3477 | Ten worlds on 8 cores | 6, 11, 30 | The repeated audio. Otherwise starved: `crowd`'s clients fell 12 s behind, and in both `far` worlds the path between the zones stopped for tens of seconds. An error in the judge cut the three `storm` reports short |
| 4417 | 5c93601c | Five of those, with both `far` | 0, 0, 0 | |
| 41, 42 | 5c93601c | Drafts of `interim` | 0, 0, 0 | |
| 43 | 5c93601c | `interim` | 2, 0, 2 | The repeated audio |
| 51 | 5c93601c | 2 × `storm` | 0, 0, 0 | |
| 61 | 23eca042 | Three join worlds | 0, 0, 1 | Starved |
| 62 | 23eca042 | `drainjoin`, `cutjoin`, `interim` | 4, 7, 4 | The repeated audio and the drain |
| 63 | 23eca042 | `drainonly`, `drainjoin` | 0, 8, 0 | The drain, and [a new edge's first viewer](bugs/new-edge-has-no-backups.md) |
| 6121 | 23eca042 | 4 × `edges`, 2 × `storm`, 2 × `homes` | 1, 5, 3 | The drain, the stalling edge, and two quick Pion clients. The wrong count is one of those dark viewers |
| 64 | With those fixes | `drainonly`, `drainjoin`, `interim` | 0, 0, 0 | |
| 65, 66 | With those fixes | 3 × `rapid` each | 0, 0, 0 | |
| 77 | With the race detector | The first eight | 2 wrong | A sender was on air for only 0.11 s, since the world did not wait for the doors. A broadcast's total lacked 3 of 179 sessions after edges were killed, as in the final check |
| 67 | 374aa1d8 | 2 × `edges` | 0, 0, 2 | The two open bugs |
| 68 | 374aa1d8 | `browser`, `revoke`, `hookstorm` | 1, 0, 1 | The lost webhook. The player's page took 4.6 s to load and play, on two shared cores |
| 6733 | 374aa1d8 | Seven worlds on 8 cores | 2, 1, 5 | Starved. Two viewers lost their edge and one backup while the other backup was stalled. Two session logs disagreed with clients whose goodbyes probably never left |
| 69 | b962627b | 2 × `rolling`, `hooks` | 0, 3, 10 | Starved, with stalls of 0.6 s. One Pion client stayed connected for 148 s and never reported a track, which was not traced |
| 69 | b962627b | The first of those alone | 0, 0, 0 | |
| 68 | 6b3805cf | 4 × `hookstorm` | 0, 0, 0 | |
| 71 | 202a98c8 | `edges`, `far` | 0, 0, 2 | Gaps of 5.3 s when [the sender restarts as an edge dies](bugs/sender-restarts-as-an-edge-dies.md) |
| 7207 | 202a98c8 | 2 × `edges`, `homes`, `rolling`, `relays` | 0, 0, 2 | The two open bugs |
| 72 | c97ee0e0 | `rapid`, `storm` | 1, 0, 0 | The judge's error, traced in the logs. After a handshake of 1.3 s, it took the Go client's own first keyframe request for the origin's. The judge was not changed |
| 73 | 1637f0d7 | Three join worlds | 0, 0, 2 | Starved |
| 7411 | 6f2d9782 | 2 × `rapid`, `storm`, `hls`, `gateway`, `crowd` | 3, 0, 9 | All in `crowd`, whose 220 clients shared one process with two threads. Its witnesses played on |
| 7411 | cb2c19c7 | `crowd` | 3, 0, 2 | The same |
| 7411 | 71a4850e | `crowd`, with the same clients in five processes | 0, 0, 0 | |
| 74 | cb2c19c7 | `browser`, `isolation` | No verdict | Chromium took 24 s to load the page, on two shared cores |
| 74 | 71a4850e | `browser` | 0, 0, 1 | The player's page took 4.2 s to load and play, on two cores |
| 75 | 71a4850e | One round of two join worlds | 0, 0, 0 | |

## Earlier bugs' scripts

150 scripts reproduce the bugs of earlier releases on real processes. At bfc2281e, 140 passed. They include two for a takeover that repeated pictures, which failed in the last release.
The whole set was not run again after the fixes above.

| Scripts | Result | Reason |
|---|---|---|
| A sender ignores requests and has groups of 10 s, and an edge dies | A gap of 9 s, as in the last release | A [documented limit](../docs/start/promises.md#senders) |
| Two old ffmpeg recipes | They fail, as in the last release | [The manual](../docs/publish/encoders.md) has replaced both recipes |
| A publisher's retries while all origins are down | It cannot run, and did not pass in the last release | It reads the metric of viewers' refusals. It passes with that of senders' |
| Two for `feed.py` | They cannot run | `spillway ingest` has replaced that program |
| Two for haproxy | They cannot run | The shipped configuration now lists separate doors. Both pass with the last release's configuration |
| Appending to the file of revocations | It cannot run | The runbook now uses `spillway revoke`. It passes with that command |
| A viewer whose address changes | It cannot run | It starts one of two voters, and that node now says `unavailable` in place of `not-live`. It passes with both voters |

## The final check

Each of three fresh seeds played all 23 worlds once, on 20 cores. The two commits have the same product code. No viewer's process stalled for 80 ms unless a world paused it, so the machine explains none of these findings.

| Seed | Commit | Viewers | Frames | Wrong, dark, late | Verdict |
|---|---|---|---|---|---|
| 13637 | 53941e04 | 3,393 | 1,623,227 | 2, 3, 1 | Failed |
| 24876 | 53941e04 | 3,325 | 1,608,858 | 1, 2, 1 | Failed |
| 9421 | 023f2502 | 3,359 | 1,597,953 | 1, 4, 0 | Failed |

| Finding | 13637 | 24876 | 9421 |
|---|---|---|---|
| Of 120 joining stock clients in `cutkill`, those who [lost their video for good](bugs/edge-dies-in-a-handshake.md). That world cuts a backup from the other edges, and kills the edge 0.1 to 0.2 s later | 12 | 6 | 7 |
| [The broadcast's total of sessions](bugs/young-session-is-not-counted.md) in `edges`, and the sessions that played | 193 of 206 | 175 of 179 | 199 of 206 |
| Late starts at [an edge that stalls repeatedly](bugs/stuttering-edge-holds-its-joiners.md) | Two, of up to 3.44 s | None | None |
| Late frames at [a narrowed relay](bugs/narrowed-relay-makes-a-frame-late.md) | None | One, of 1.05 s | None |

The other wrong finding of seed 13637 was the world's own error. `isolation` measured the first origin, but both senders had been placed at the second, so it compared 0.05 with 0.07 Mbit/s of traffic that held no media.
The world now puts the senders at the first origin, and its rule is the same. The relay's traffic grew by 3% in that run.

Everything else held:

- No frame was damaged, undecodable, repeated or out of order, over WebRTC, in HLS, in recordings or in exports. No two of 1,409 keyframe requests came too close together.
- Stock clients' sessions survived 737 failures of their edges. In 692 interrupted handshakes, the client had its alert within 3 s.
- The rolling restarts of edges, relays and doors lost no frame.
- Beside the bad viewers, a witness's longest freeze was 0.06 s, and the media upstream grew by at most 7%.
- Chromium had its first picture within 0.3 s in a plain page, and within 1.4 s of loading our player. Its longest freeze was 2.4 s.
- No revoked holder got in, no webhook was lost, and every `full` was true.
- The far zones kept every promise at round trips of 300, 160 and 220 ms. All three seeds drew a path without loss, so only the earlier runs cover loss there.
