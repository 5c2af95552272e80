# A forged alert can hide a goodbye

Ids: none
State: fixed
Found by: the project's CI (`TestForgedAlertsEndNoSessionAndLeaveNoGoroutine`, on a busy machine)

## How it showed

The test waited in vain for a session to end, once in 437 runs on cores that were three times overbooked.

## The cause

A sealed alert revives Pion's connection for a second, to be verified. One that came meanwhile was handed to that connection, even if it had just
stopped reading. So a true goodbye that came a second after a forged alert was lost, and its session kept its seat until it timed out.

## The fix

Alerts that come during a verification are also kept for another, unless that one ends the session. The test then passed 2,042 runs of 2,042.

## The cost

A pointer for each session, and a second verification of forged alerts that come in a group.

## The test

`TestAGoodbyeIsHeardThatComesJustAsAForgedAlertIsGivenUp` in `internal/rtc/transport`.
