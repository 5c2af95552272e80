# An edge releases only whole frames

**Problem.** When a link between nodes loses a packet, the edge has the start of a frame and waits a round trip for the rest. It could
send that start at once. Would viewers see the picture sooner? Origins send only whole frames ([frames-at-the-origin.md](frames-at-the-origin.md)),
so this is the only wait that is left to save.

**Built** in `fe93b52`, and removed in the next commit: a frame enters the cache with its first payload and grows, and a line sends whatever
has come without a gap.

**Measured** with 100 viewers of the 6 Mbit/s game on one core of a busy machine; half are witnesses, and half are behind 10 Mbit/s.
Three 14 s runs each, in turn, as a change to `113eafa`. Delay runs to a frame's last packet at a witness.

| Link from origin to edge | Release | Delay median, p99 (ms) | Keyframes' p99 (ms) | Sends per viewer-second |
|---|---|---|---|---|
| Clean | **Whole frames** | 13–14, 27–28 | 27–31 | 61–62 |
| | Runs | 13, 26–27 | 26–30 | 61–62 |
| 10 ms each way, 1% loss | **Whole frames** | 29–31, 68–73 | 71–77 | 57–58 |
| | Runs | 27–30, 70–74 | 76–96 | 58 |

**Nothing is gained.** A frame is of use only with its last packet, and that leaves no sooner. We thought that a narrow link would profit from
a head start, but behind a 200 ms buffer those viewers stood still for under 0.02% of the time either way. We also expected more sends; the
tick hides them.

**When the rest never comes.** We killed the origin behind the lossy link, three times for each design. With whole frames, no viewer got a flawed
frame. With runs, one kill came while a frame was half sent, and all 100 viewers got it: each witness saw a frame whose last packet never came,
and every viewer's assembler passed it on as damaged, which breaks P1. Sequence numbers run on without a gap, so a receiver cannot tell such a frame from one whose
sender left out the marker. Leaving a gap instead would have every viewer ask for packets that do not exist.

**Chosen: whole frames.** They also stay immutable, so shards read them with no thought for a writer.
