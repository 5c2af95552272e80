# A few viewers of a full edge freeze when its backup returns

State: open

Found by: `go test ./internal/sim -run Schedules/narrow-backup -seeds 44`

**How it shows.** An edge's stated path is full and has a queue of 20 ms. About a second after its only backup starts again, 1 to 5% of its viewers freeze for over a second.
That failed 3 of 44 seeds before calls were nudged, and 2 of the first 12 after. An earlier build failed 1 of 22. The four seeds that CI runs pass by chance.

**Cause.** It was not traced. The likely one is that the edge introduces all its sessions to the new process at once, and that this overflows the queue.

**Option, not tried.** Pace those introductions by the path's spare room, as recalls in other zones are paced.

**Test.** The schedule, with more seeds.
