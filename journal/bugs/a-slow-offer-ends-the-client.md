# An offer that was held up ended its client, or was answered too late

Ids: none

State: fixed

Found by: the simulation's `stated-cold-crowd` with combined nodes, and `newcomer-rush`

**A body that did not arrive in 10 s** was answered with `bad-request`, on which our clients give up for good. The cause was the door's own full path. That answer is now `unavailable`. It has no test of its own.

**A door's 2.5 s for placing an offer** began only after the offer had waited for its connection's turn, and for the door to catch up. Two viewers of 900 then heard their first reason after over 3 s.
The door now answers within 2.6 s of when the offer reached its machine. `newcomer-rush` failed 1 seed of 12 before, and none of 16 after.
