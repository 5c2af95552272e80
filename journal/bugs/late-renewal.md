# A late renewal undid a newer one

Ids: access-10 of f187c207

State: fixed

Found by: a model tester (access)

**How it showed.** A renewal waited at a paused door while the client renewed twice elsewhere. When the door woke, the session went back to the earlier token, and revoking the latest ended nothing.

**Cause.** Renewals had neither an order nor a deadline.

**Fix.** The session's node orders them by the client's `serial`, which migrates with the session, or else by when they reached their doors. A door refuses one that has waited 2 s. The pages number their renewals.

**Cost.** One more field in a backup's state. What remained is in [late-change-undoes-a-newer-one.md](late-change-undoes-a-newer-one.md).

**Test.** `TestARenewalKeepsItsOrderAndGivesATicketAtEveryEdgeOfASession` in `node`, and `TestRenewalsWithoutNumbersCountInTheOrderInWhichTheyReachedTheirDoors` in `control/frontdoor`.
