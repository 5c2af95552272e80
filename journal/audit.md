# An audit from outside

The lab's clients share their transport and their assumptions with the server. So `e2e/audit` was written from the design
and the manual alone, on stock `pion/webrtc`; the server's code was read only to explain a failure.
[docs/promises.md](../docs/promises.md) lists what it checks. The public surface (state file, `argv`, signals, tokens,
refusals, first choices, seats, environment, admin pages) passed at the first try. The media did not.

## Faults found, and fixed

| Seen | Cause | Change |
|---|---|---|
| A stock H.264 sender could not publish at all | Pion offers every codec that it knows, VP8 first, and we answered only the first | Both are answered; the first packet decides |
| Holes on the wire at 6 Mbit/s, on loopback | A 128 kB train overflows a default 208 kB socket buffer. Holes in 33,000 frames: 120 at 128 kB, 1 at 64 kB, 0 at 32 kB, and 0 at 128 kB with a 4 MB buffer | 32 kB for offers without the playout-delay extension |
| Some viewers stayed on the lowest layer for good | Without RTX only sound is numbered. Its feedback measured nothing, yet ended the wait for a measurement | Such feedback is ignored |
| P2: every switch in one publication repeated a picture | Pion stamps reports by when a frame was written. An error of 11 ms was too large for a switch and too small to be corrected | Layers are matched frame to frame |
| P2: a first group came twice | Pion reports a packet lost until the program reads it. A PLI at that moment rewound the viewer | The edge waits for one more report |
| P5: 7.9 s without a picture in a drain | The session stayed open for another stream's 8 s group | It closes 2.1 s after its first stream ends |
| A stock viewer's gap in a drain was 820 ms (median) | The session lingered for 500 ms | 100 ms; the median is 410 to 530 ms |
| 4.4 s (median) on a low layer, with keyframes only on request | Nobody asked until the group was 3 s old, and the first window had gone by then | A wish at once in a layer's first group: 2.2 s |

## The audit's own mistakes

| It demanded | Why that was wrong | Now |
|---|---|---|
| That frames with nonsense for an SPS and slice headers be carried | They are not H.264, and finding first slices and B-frames needs those headers. The operator was warned | Real headers, with one SPS for all layers; the limit is documented |
| No layer above `layer=`, ever | A mover starts on whichever layer has a keyframe first | Allowed at a move only, for 10 s |
| The wanted layer within 10 s of the clock | It counted the time that the sender was down | 10 s of sending |
| No NACK at a sender | An origin asks after the rest of a frame when the sender stalls in it | 10 a sender in a run; a storm is thousands |
| No `not-live` while a sender writes | A closed sender learns of it a little later | 250 ms of grace |
| No hole at a client with the default socket buffer | With 500 clients in the process, a reader is sometimes 400 ms late. Its link is then not loss-free | 4 MB buffers; `-buffer 0` keeps the old check |

## Runs

Each is 150 s of faults on 8 cores of a shared 32-core AMD EPYC guest.

| Seed | Result |
|---|---|
| 1 | Failed: the drain, the repeated group, the slow layer. Passed after those fixes |
| 2, with the full-rate fleet added | Failed: holes and repeated pictures. Other load also stalled the clients for about 2 s, which made needless moves and four pairs of requests that were *read* under 2 s apart |
| 2, after those fixes | Failed with the clients up to 1.6 s late: holes at full rate, two needless moves, low layers, and the open case below |
| 2, with large buffers and rarer garbage collection | Passed: 1,440 viewers, 929 moves, 2.8 million frames. First frame p99 620 ms; longest gap when an edge was killed 1.9 s |
| 3 | P1 to P7 held (1,440 viewers, 992 moves), but the run **failed**: one full-rate viewer of three streams was on two of their lowest layers for over 10 s after an origin's drain |

The median first frame is 240 ms even on loopback. Most of that is probably Pion's 200 ms between ICE checks; it was not traced.

**Open.** A viewer whose process stalled for about a second while it joined then stayed on the lowest layers, with one of its three
0.7 Mbit/s streams starved for 3.5 s. Pion times arrivals when it reads them, so the stall probably passed for a narrow link. Seed 3's
failure may be of the same kind. Neither was traced, and neither is fixed.

## Tests that had been changed after failing

| Test | Verdict |
|---|---|
| Field: small MTU | Right to excuse lost sound, but that hid sound packets that were too large. A viewer on a link with no other loss now shows that none is |
| Field: partial repair | Right to excuse the start on the low layer, but it missed a fall from the top layer. Every later frame must now be on it, with none skipped |
| Field: leaks | Comparing like rounds is right: a profile shows that the first round's growth is mostly the runtime's own, and follows the peak. But 900 sessions notice only a leak 11 times as large as 10,000 do. With `-sessions 10000` (3 minutes) the heap was 5.34 MB cold, then 9.13 and 9.16 MB. So it is within 10% of a warm edge, and not of a cold one. A short warm-up was tried instead and failed (7.0 to 9.2 MB), as it did not reach the peak |
| Viewer: a drain loses no frame | Right. A real edge sends heartbeats while it waits, and more often (150 ms against the script's 200) |
| Simulation: the model origin | The correction matches the real origin, which tells the gate of every packet. But the model also kept quiet after a pause of 100 ms, and the real one only after 1 s, so a sender that fled a short pause might have been asked twice. The real one now does so after 250 ms, the window's slack |
| Cache: a long group | Right that one frame was too few: pacing waits after a frame, and the keyframe takes no time. It now demands exactly two |
