# After a zone's loss nobody could be revoked

State: fixed

Ids: ledger-12 and rehearsal-2 of 46529776

Found by: two model testers

**How it showed.** Two of three voters ran, and `revoke` answered "nothing was changed" for as long as a zone was gone. `status` had called that loss survivable.

**Cause.** The two extra keepers were chosen from the nodes that ran at that moment, and were replaced only when they went away. So three of the five could be in one zone, and choosing others needs three of the five.

**Fix.** The set is replaced whenever the loss of one zone would take fewer members of another. It uses the succession that sets already had, so nodes of 46529776 follow it.

**Cost.** There is one more succession when a zone starts late or comes back.

**What this leaves.** A zone that has most of the voters, or every node that is no voter, still holds a majority. In the second case it also has every edge.

**Test.** `Schedules/revocations-zone-lost` failed 6 seeds of 6 before.
