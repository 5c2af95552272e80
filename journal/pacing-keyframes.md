# Keyframes are paced by each viewer's link, and take their turn

**Problem.** A keyframe of the 6 Mbit/s layer is about 90 kB, eight deltas' worth, and is due to every viewer in the same tick.
It can overflow a narrow link's queue, and the round that carries it is the edge's longest.

## Measured

The conditions are those of [send-on-a-tick.md](send-on-a-tick.md): one core, a busy machine, three 14 s runs each, and a tenth of the
viewers behind 10 Mbit/s with a 20 ms queue. Each loser was removed in the commit after the one named.

| 400 viewers | Cores | Sends per viewer-second | Delay p99: all frames, keyframes (ms) | Repairs a second | Short queue frozen |
|---|---|---|---|---|---|
| One unpaced burst (`32121fd`) | 0.67–0.73 | 39–40 | 56–75, 82–129 | 1,750–2,550 | 24–39% |
| **Paced: 10 ms of the link, 128 kB at most** | 0.66–0.73 | 39–40 | 57–68, 78–108 | 0 | 0.2–1.2% |
| Paced, 32 kB at most (`0bde6b2`) | 0.75–0.76 | 50 | 72–123, 114–191 | 0–2 | 0.7–1.7% |
| Paced, and put off for up to 80 ms while the shard is late (`53fbcbd`) | 0.66–0.76 | 39–40 | 58–71, 161–171 | 0 | 1.5–3.0% |

| 580 viewers | Cores | Sends per viewer-second | Delay p99: all frames, keyframes (ms) | Repairs a second | Short queue frozen |
|---|---|---|---|---|---|
| **Paced** | 0.83–0.89 | 37 | 133–173, 157–211 | 0 | 12–14% |
| Put off while the shard is late | 0.89–0.94 | 38–41 | 131–153, 259–295 | 3–105 | 9–18% |

- **Unpaced saves nothing.** A fast link takes a keyframe in one visit anyway. On the short queue, 19 and 24 of the 40 viewers were
  not clean in two of the three runs.
- **A smaller burst** spreads the keyframe over more visits, and each is a send.
- **Deltas first** was our guess for the slowest 1%, and it was wrong. The deltas after a keyframe cannot pass it, so putting it off
  makes them late too. Keyframes came 50 to 100 ms later at their p99, and the p99 of all frames stayed within the noise.

**Chosen:** a token bucket for each viewer, and no rule for keyframes as such.

## When the shard is behind

Found in the headline scenario, which has 1,250 viewers on two cores after the kill. One run each, on a quiet machine:

| Change | Delay p99 |
|---|---|
| A burst of at most 64 kB | 491 ms: a late round could not carry a round's media |
| 128 kB | 179 ms |
| **Backlogs are served before routine ticks** (two agendas, `7a140bc`) | 137–143 ms |
| Only narrow links' backlogs are (`6b67362`, undone in `113eafa`) | 607–647 ms, on a slower host |

Viewers on 3.5 Mbit/s links fell over a second behind in the second after a kill: each late visit sent them one small train, and the
link stood idle in between. A late return may now send up to 24 packets.

**Remains.** Near a full core, a link with a short queue and little to spare still suffers first, as the second table shows.
It needs a visit every 8 ms or so for as long as a keyframe lasts, which is just when the shard is busiest.
