# Good viewers were refused for the failures of others

Ids: access-1

State: fixed

Found by: a model tester (the fixes to access and the operator's tools)

**How it showed.** Six viewers behind a firewall tried for 12 s. Then 21 of 66 good viewers got 429 from edges that were half empty.

**Cause.** The limit on offers that never connect went by address, and behind a balancer or a NAT all viewers have one.

**Fix.** The limit is gone. Any limit by address refuses those who share it, and that is worse than what it prevented.

**Cost.** offers-that-never-connect.md needed another fix.

**Test.** `TestOffersThatNeverConnectedCostTheirAddressNoSeat` in `node`.
