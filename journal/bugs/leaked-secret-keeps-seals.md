# Whoever used a leaked secret at a link port can seal tickets after the rotation

Ids: K28 of 46529776

State: partly fixed

Found by: a model, in designing [the seals](rotation-voids-tickets.md)

**How it shows.** The secret lets its holder call nodes, and so read the keys of tickets' seals. After the rotation such a ticket still gets one of the seats that are kept for failovers. It vouches for no token but a site's own, [for 6 hours past its expiry](rotation-ends-a-sites-grace.md).

**What is fixed.** That holder could also give the fleet a key of its own, for use until any date. Doors seal with the newest key, so they would have used it for good. A node now drops a key that is to be used for over 13 hours. So every key of that time is void within 37 hours of the rolling restart that follows a leak.
The cost is that a node whose clock is over an hour behind drops the newest key, and makes its own.

**Why the rest has no fix.** While it had the secret, that holder was a member of the fleet, and could seal what any door could. Only the edge that a ticket names could tell a forged one, and a failover is for when that edge is gone. Dropping the keys at a rotation voids the tickets of all seated viewers, which is the bug that seals fixed.

**Tests.** `TestNoKeyThatANodeIsGivenOutlastsTheTicketsOfThatTime` in `control/seals`. `TestASealThatWasReadBeforeARotationOpensNoFailoverSeat` in `internal/node` is expected to fail.
