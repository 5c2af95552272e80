# The second backup takes over without the first

**Problem.** P5 covers a client that never asks again while *one* of its backups survives. But a session was in a pact with its first backup alone. If that failed within 0.4 s of the owner,
the second had neither the keys nor a bound on the indexes. `migrate-two-edges-fail` showed it in both seeds that we tried, with 3 of 8 viewers left without video.

## What the second backup must know

| Fact | Where it comes from |
|---|---|
| The owner has stopped, and below which indexes | A pact of its own. The owner needs both backups' leases. The pair of edges mostly had a pact already, for other sessions, so there are few new calls |
| The first backup has not taken over, and never will | The *succession*: a second vote, between the two backups |

## The options for the second fact

Only the last was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| The second claims the first's pact on the owner's behalf | That uses up the votes of the first's other sessions, some of which have no second. A forfeit also gives the first its sessions without a vote |
| The first keeps a pact with the second in advance | Calls between more pairs of edges, and a message from the first for each session |
| One pact for each owner and two backups | Up to 992 pacts for an edge, in place of 32 |
| A succession that is claimed together with the pact | Saves a round trip. But the first can win the succession and lose its pact, while the second wins only its pact. Then nobody serves the session |
| **A succession that is claimed after the pact is won** | Whoever wins it has both facts. It costs every takeover one more round trip to the arbiters |

A succession is voted on by the first pact's panel, with the code that decides pacts. The second backup takes the owner's side, because panels are chosen so that the owner can win without the first backup.
The second waits 200 ms before it claims. Nothing but preference rests on that wait.

Three rules keep it safe, and `lease.Budget` holds them all.

1. The owner sends only under the leases of both backups.
2. A session enters a second pact only once the other backup has granted a lease that names the succession. A new session enters both at once.
3. Before a hand-over, the owner withdraws the session from the other backup. It goes on serving for that round trip.

This deleted two mechanisms. A pact is no longer ended because one of its sessions has a better backup, and a hand-over no longer goes through a full first backup to reach the second.
A session also stays covered while one of its pacts is replaced.

## The check

The model was extended before the product. It runs `Budget` itself, and finds each of four new rules broken on purpose: taking over without the succession, enrolling before the other backup knows,
handing over from two pacts, and heeding only the first term.

| Begins | Panel | Pacts | Mishaps | New holds | States, none of them unsafe |
|---|---|---|---|---|---|
| In no pact | One arbiter | 2 | 0 | 0 | 1,256,474 |
| In no pact | One arbiter | 1 | 1 | 0 | 560,551 |
| In no pact | One arbiter | 1 | 0 | 2 | 330,880 |
| In no pact | Two and a tie-breaker | 1 | 0 | 0 | 313,810 |
| In both pacts | One arbiter | 0 | 0 | 0 | 328,134 |
| In both pacts | One arbiter | 1 more | 0 | 0 | 11,235,333 |

A search from both pacts with one mishap was stopped unfinished after ten minutes.

At first the leases' numbers made the states infinitely many, and a search limited to three leases had finished 2 of 7 mixes after two minutes. Only their order matters, so the model now closes the gaps after each step.

## What it costs

Each lease, and the keys, now go to two edges. [The cost](backup-cost.md) was 3.4% of an edge before, and has not been measured since.

An owner now depends on two pacts. So [the loss of a backup together with most arbiters](bugs/backup-and-arbiter-fail-together.md) stops twice as many of its sessions.

## What is left

A first backup that wins the succession, and fails before it has told the second, takes the session with it. See [the bug](bugs/edge-and-first-backup-fail-together.md).
