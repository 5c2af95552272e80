# Holes and orders

**Problem.** Testers hid an outage of a packager in six ways, all with orders. Earlier rounds had mended such cases one by one. The rule is now that a hole is time that was on air and wanted, less the time stored. `wantedParts` in `internal/packager/recording/wanted.go` applies it to every gap.

| Option for knowing what was wanted | Verdict |
|---|---|
| Keep a repeated order's first stamp | No. A repeat must win over a stop on the other side of a split, and a stop would still erase its start |
| A field in the order | No. 0.8.0 strips it, and the two copies would differ for ever |
| Changes disguised as withdrawn orders, which 0.8.0 passes on | No. They would count against its limit of 10,000 |
| **A set of its own, to which every node adds the changes that it sees** | Chosen. It also covers orders that a node of 0.8.0 gives |

**What was on air.** A record in the catalog remembers where its 8 earlier publications ended. A packager that returns during a later one first learns only that the stream was on air until some position. My first version counted all of its absence up to there, as 0.8.0 does. The seeded test showed holes in time that was wanted but off the air, at 4 of 48 seeds. The packager now waits 20 s for the parent to name the publications, and counts it all only if none does.

At 2 of 200 seeds, a packager among many streams never learned of a live one whose recording had been stopped in its absence, and restarted before that ended. It now subscribes to such a stream for its first seconds.

**What the rule allows.** A recording may begin 3 s after its order, and a stream without audio a group later still. Orders are dated by the clock of the node that took them, so one that is over 3 s behind the packager's gives a false hole at a start. A period that lies wholly within a sender's own pause can be listed too. A new directory is excused from all time before its first start, since nothing tells it from a new packager's. A bucket does tell, for the last hour.

**Exports that lacked a second with no hole.** Two campaigns had shown 0.9 s and 1.9 s. One of them, seed 80004, showed nothing when it was run again after these fixes, so the cause is not proved. Two causes that could give such a loss are mended: [a partial overlap](bugs/partial-overlap-drops-a-segment.md) and [a short hole beside a longer gap](bugs/short-hole-hides-a-longer-gap.md). A change of sender may still cost half a second at the old take's end and at the new one's start with no hole, since `InFlight` allows that. One soak also listed holes of 10 ms in the audio of two packagers' union, which were not traced.
