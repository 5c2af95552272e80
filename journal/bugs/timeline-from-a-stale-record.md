# With many streams, a new publication's timeline began in the past

State: fixed

Found by: `Schedules/tournament-faults`, seed 3, with 200 streams

**How it shows.** After an origin's death, a sender was live again in 0.6 s, and its viewers froze for 2.7 s. With 2,000 streams, origins closed 112 sessions, since "the publication no longer reaches viewers". No frame was repeated: edges dropped what lay below their last position.

**Cause.** An origin starts a timeline from its record's position, plus the time since the stream's last frame. Reports repeat eight records a round, so with 2,000 streams the position was up to 25 s old. The time of the last frame came from the arbiters, and was fresh.

**Fix.** In a selective fleet, an arbiter's word also advances the record.

**Test.** `TestManyStreamsGoOnAtOnceAtAnotherOrigin` in `internal/sim/treesim`.
