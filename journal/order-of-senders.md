# A total order of senders

## The problem

Of two senders without a priority, the newer keeps the stream. "Newer" was judged from ages: the sender stated its own in `resume=`, and the other's came
through the tree, so each was wrong by a transit time. Three margins (1 s for a reconnect, 250 ms plus the doubt for a sender that had been on air, minus the doubt
for a new one) kept two senders from taking turns, and a list of 16 former senders corrected stale ages. Three faults remained:

- The newer sender was told `replaced` if it had to publish again within the margin ([older-sender-wins](bugs/older-sender-wins.md)).
- A retry before any session carried no age, and displaced a sender that had begun meanwhile.
- A sender that was cut off while it was replaced came back on air once its successor had stopped ([both](bugs/wrong-sender-on-air.md)).

## Options

| Option | Result |
|---|---|
| Smaller margins | Not built. Any margin leaves pairs of which each looks the older to the other |
| Number senders by the client's clock | Not built. A laptop whose clock is ahead could never be replaced |
| Number them by the origin's clock alone | Not built. The simulations set origins' clocks ten minutes apart, and a new sender must still win |
| Number them by the origin's clock, counted on from the last sender on air | Chosen. Clocks decide only between origins that have not heard of each other's sender |
| Keep an origin's `replaced` endings for longer than a minute | Not built. The sender may return to another origin, and a session that timed out before its successor came has no ending |
| Refuse any sender older than the newest that was ever on air | Not built. A successor that crashed after a few frames would cost the older sender its stream at its next reconnect, hours later |
| A cutoff that belongs to the stream's highest epoch | Chosen. It rises only after a second on air, and falls again if the older sender is in fact back on air |

## What each part gains

| Part | Test in `treesim` that needs it |
|---|---|
| The number, returned in `Spillway-Resume` | `TestANewerSenderThatMustPublishAgainAtOnceIsNotReplacedByTheOlder` |
| `waited=` on offers before the first session | `TestASenderThatHasWaitedForADoorDisplacesOnlyAnOlderOne` |
| The cutoff, which relays and edges keep too | `TestAReplacedSenderStaysOffTheAirAfterItsSuccessorHasGone`; half its seeds restart every origin |

`clearlyNewer`, `newer`, `sourceDoubt`, `former`, `maxFormer` and `began` are gone. Each offer and report of a stream is 4 to 8 bytes longer, since both numbers are coded by their distance from the epoch.

## What is still an estimate

A first offer is dated by `waited=`, which leaves out its own transit. So our publishers drop a first session whose offer took over a second, and offer again.
The first guess was that this rule could go altogether. It went only for reconnects, which are the ones that viewers wait for.

A client that resumes with `ID,MS` is dated anew each time, and so is exempt from the cutoff. A fleet in which every node has restarted remembers no cutoff.
