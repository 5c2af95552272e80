# A migrated viewer misses a keyframe that a reconnecting one gets

State: open

Found by: a model reviewer of changed tests, with more seeds of `twin-leaves`

**How it shows.** An edge dies, and the encoder makes keyframes only when asked. In 6 of 150 seeds, one viewer's video freezes for longer than the schedule's 3 s. The two freezes that were measured took 3.1 and 3.2 s, which is within P5. In f187c207, 8 of those 150 seeds fail. After later changes to migration, 10 did.

**Cause.** It is not known. In both traced seeds, one viewer reconnects and has a keyframe 1.4 s after the kill. The other does not get that one, and waits for the next request.

**Tries that failed.** The schedule was made to wait before each kill until no viewer had had a keyframe for 2 s.

**Review.** A model reviewer who did not write the change took that wait out again. The schedule's own 20 seeds pass without it, and the same 6 of 150 fail with and without it.

**Test.** The known issue `a-migrant-misses-a-keyframe` in `internal/sim`.
