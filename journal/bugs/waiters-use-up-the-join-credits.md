# A crowd that waits for one broadcast keeps another's newcomers out

State: fixed

Found by: a model tester of access (access-9)

**How it shows.** 1,500 viewers waited for a broadcast that had not begun, at two empty edges with `--no-door --max-mbit 50`. Newcomers to a live broadcast heard `busy`. Eight of 20 waited over 3 s, and the longest 16 s.

**Cause.** `Credits.ChargeOffer` charges each `not-live` against the edge's joins. The door's `serveLine` spends each credit on the next waiter, even if its answer is known.

**Fix.** A door remembers each edge's refusal of a subject's streams. While that edge's credit is scarce, one such answer serves all offers of the next 0.1 s.
Offers for streams that were absent at the last try also wait behind all others, so that many small crowds do no more harm than a large one.

**Cost.** While credit is scarce, a waiter can hear `not-live` for 0.1 s after the stream has begun.

**Test.** The schedule `crowd-waits-for-another` in `internal/sim`. In the tester's case, no newcomer was refused, and the slowest started in 0.1 s.
