# A viewer who is failing over can be queued at a very slow edge

State: open

Found by: a test of `placement` that failed in 11 of 300 runs

**How it shows.** An edge admits 17 joins a second, and ten times as many newcomers come through five doors. A viewer who is failing over is then sometimes still told `queued` after 2 s.
It did not show with one door, or with an edge that is four times as fast.

**Cause,** inferred from the code. Each door has credit for one offer, whose reply can take over 0.2 s. The viewer is first in its door's line, but is refused after 0.2 s like any other.

**Option, not tried.** Such a viewer could wait for the reply that is under way.

**Test.** The test had no seed, since plain `synctest` orders simultaneous events at random. It now runs with the same limits and load in the deterministic runtime, whose fixed order does not show the bug.
`TestAViewerWhoFailsOverJoinsAVerySlowEdgeInTimeInEveryOrderOfEvents` tries up to 1,000 random orders, and is expected to fail.
