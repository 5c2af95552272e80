# Repairing lost audio

**Problem.** At 5% loss Chromium concealed 3.7 to 4.8% of the audio, and Firefox 3.8%, while the video was perfect. The answer accepted `nack` for Opus, and the edge ignored it.
The lab saw only gaps of 300 ms.

## What each client can use

Neither browser offers NACK for audio. Chromium offers RED, and Firefox does not.

| Option | Verdict |
|---|---|
| **RED** | Chosen where it is offered. It needs no round trip and no extra packet |
| **Byte-for-byte duplicates, unasked** | Chosen for browsers without RED. SRTP's replay check drops a copy whose original came, so nothing can play twice |
| **Answer NACKs** | Built. It works only on near links, because the audio buffer is short: see below |
| Put `nack` in the answer although it was not offered | Not built. An answer may state only what was offered |
| Duplicates under new sequence numbers | Not built. It relies on the receiver to drop a repeated timestamp |
| Resend what transport-cc reports lost | Not built. It is slower than a NACK, and the edge leaves most of those reports unread |
| Opus's own FEC | The sender's choice, and CELT has none |

Other clients get no duplicates, since a program that writes packets as they come would get its audio out of order.

## One packet for each SRTP index

An audio packet's padding and transport-wide number depend on the batch that it left in. Video without RTX solves that by having neither, which costs sends.
Audio instead keeps the packet as it was written, and sends that again. It is never built twice, so it cannot differ. The ring takes 3 kB, and exists only once a track
has negotiated NACK, has been asked, or needs copies.

A copy keeps its transport-wide number, so feedback would show a packet 40 or 80 ms late, which the estimator takes for a slow link. A track that resends therefore leaves the numbers off.

RED's copies come from the viewer's own ring, so they never hold audio from before a join, a move or an unmute. A shard keeps the built payloads by their contents, and builds each once.
A slot in the shared cache would have needed atomics, and one variant for each payload type.

## Distances and thresholds

The copies follow two and four packets later, not one and two. In the lab's bursts each further packet is lost with a chance of 3 in 4. With about two packets
for each audio frame, that model leaves 0.6% with distances of one and two, and 0.2% with two and four. We built only the second.
It needs an audio buffer of over 80 ms, which a lossy viewer has because its video is held for 200.

**Wrong guesses.**

- The first copy began at 0.2% loss, measured over as few as 256 packets. The headline's mix loses exactly 0.2%, so most of its audience would have paid. It is now 0.5% of at least 1,024.
- The pacer sized a tick's train without the copies, and thin links took 21.3 sends a second instead of 20.5.
- Firefox reports loss after the duplicates have repaired it. With no video to measure by, the edge stopped them again and again: 1.45% was concealed at 5% loss. Held for two minutes, it is 0.26%.

## Measured

Concealed samples, in one run of 30 s each, with 64 kbit/s of Opus. Bursts have four packets on average.

| | 5% random | 2% bursty |
|---|---|---|
| 0f49a61, Chromium, round trips of 10 and 150 ms | 4.79%, 4.72% | 2.34%, 1.97% |
| Chromium, plain page, the same | 0.06%, 0.00% | 0.00%, 0.00% |
| Firefox, plain page, the same | 0.04%, 0.05% | 0.00%, 0.00% |
| Our player in Chromium, 10 ms | 0.00% | 0.00% |
| Audio alone, Chromium with RED | 0.15% | **0.59%** |
| Audio alone, Firefox | 0.26% | 0.05% |
| Audio alone, Chromium with only NACK (an edited offer), 10 ms | 0.41% | **0.63%** |
| The same at 150 ms | **4.08%** | |

With audio alone a burst takes four audio packets in a row, and Chromium's buffer is about 75 ms, so the aim of 0.5% is missed there. The edge has no way to ask for a longer audio buffer.
In the lab, `last-mile` loses 0.05% of its audio packets, `links/phones` 0.16%, and the headline 0.17%, nearly all on links below the threshold.
