# In a rush of joins, a few viewers had neither a picture nor a reason in 3 s

Ids: none

State: fixed

Found by: seeds 2 and 9 of the simulation's `newcomer-rush`

**Causes.**

1. The join queue refuses an offer by a forecast of its wait. At the start of a rush it forecast under 0.6 s, booked some 180 offers, and they waited up to 2.6 s. They were then granted, and their handshakes ended too late.
   A newcomer's offer whose turn comes after 1.2 s is now refused.
2. A door answered within 2.6 s of a request's arrival. Some viewers' first answer was that to their second request, which left 0.45 s later, so it came after 3.12 s.
   The first request seems to have been lost once on its way. A door whose joins are queueing now answers within 2.3 s.

| `newcomer-rush` | Failing seeds |
|---|---|
| Before | 2 of 28 |
| The first change alone | 2 of 56 |
| The second alone | 1 of 3 |
| The first, and no wait in the join queue for an offer that has used up its time in line (not kept) | 3 of 56 |
| Both | 1 of 56 |

**Fix.** Both rules, and the one below, were later replaced by [one line at the door](../one-wait.md), which has one deadline and no forecast. No seed of 150 fails.

**Tests.** `TestInARushEveryViewerHasAHandshakeOrAReasonInTimeHoweverSlowTheEdge` and `TestHowLongAnOfferIsHeld` in `placement`, and `newcomer-rush`.

## The shorter time is only for crowded doors

The figures above are with 2.3 s at every door. That harmed `narrows-briefly`, whose door is idle while its edge's path is narrow: 9 of 144 seeds still refused viewers after 10 s, against 5.
With 2.6 s restored, its first 48 seeds went from 4 such failures to 1. Why the shorter time does that was not traced.

| The door takes 2.3 s | `narrows-briefly`, late seeds of 48 | `newcomer-rush`, failing seeds of 10 |
|---|---|---|
| Always | 4 | None |
| While a granted handshake is overdue | 1 | 2 and 9 |
| **While a newcomer would wait over 0.1 s in the join queue** | 1 | 9 |

These samples are small, and the rule was chosen on them.
