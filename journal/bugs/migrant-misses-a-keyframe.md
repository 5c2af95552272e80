# A migrated viewer misses a keyframe that a reconnecting one gets

State: fixed

Found by: a model reviewer of changed tests, with more seeds of `twin-leaves`

**How it shows.** An edge dies, and the encoder makes keyframes only when asked. In 6 of 150 seeds, one viewer's video freezes for longer than the schedule's 3 s. The two freezes that were measured took 3.1 and 3.2 s, which is within P5. In f187c207, 8 of those 150 seeds fail. After later changes to migration, 10 did.

**Cause.** The title was a wrong guess. In every traced seed, the sender had been asked for the top layer just before the kill, and the next request came 3.0 to 3.1 s after that one. Two things made it late.

- The sender refreshed all layers. The gate took the lowest layer's keyframe for the sender's own, and rested that layer for 2.05 s from its arrival.
- The asker sent its first ICE check only when the last request's spacing was over. That added a second round trip of 0.5 s.

**Fix.** A keyframe that comes within 1 s of a request for another layer starts no rest. The check goes one round trip before the spacing ends, so its answer is as fresh as before.

| Build | `twin-leaves` | `twin-leaves-after-a-request`, in its first form |
|---|---|---|
| Before | 13 of 220 | Not run |
| The asker alone | 2 of 200 | 18 of 40 |
| The gate alone | Not run | 11 of 40 |
| Both | 0 of 400 | 0 of 40 |

**Tries that failed.** The schedule was made to wait before each kill until no viewer had had a keyframe for 2 s.

**Review.** A model reviewer who did not write the change took that wait out again. The schedule's own 20 seeds pass without it, and the same 6 of 150 fail with and without it.

**Tests.** `twin-leaves-after-a-request` in `internal/sim`, `TestTheAnswerForOneLayerPutsOffNoRequestForAnother` and `TestADistantSenderIsAskedAgainOneRoundTripAfterTheSpacing`.
