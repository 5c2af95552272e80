# Among dead doors, a client asked its own address once in 21 s

Ids: upkeep-6

State: fixed

Found by: a model tester (operator's tools)

**How it showed.** After a power cut that left most edges off, viewers stayed dark for up to 23 s, while the address that they had been given seated newcomers.

**Cause.** The policy went round all nine doors alike, at 2.5 s each once its first six offers were spent.

**Fix.** From the seventh offer on, and while no door gives a reason, that address has every second turn. The Go client and the player share the rule and its cases.

**Tried.** Asking it third: a mover then reached its sixth door too late (`TestAMoverReachesItsSixthDoorInTime`).

**Cost.** If that address is dead too, the other doors are gone round at half the pace after the first six.

**Test.** Two cases in `web/test/retry.json`.
