# A restarted packager ends the replay of an event that goes on

Ids: soak-1 of 872eb005
State: fixed
Found by: a model tester, on the operator's tools

## How it showed

A packager that restarted during an encoder's break, or on the other side of a split, put the end tag on a replay. Players stop reloading there.

## The cause

A new packager took every stream that it did not have for ended, as soon as it reached any origin.

## The fix

A new packager begins in doubt about all streams that it has not seen end. Any doubt is dropped only once the tree has had none for 20 s, which is the time that a sender has to come back.

## The cost

A replay that ended within the last hour is open again for 20 s after a restart.

## The test

`TestAPackagerThatRestartsDuringABreakDoesNotEndTheReplay` in `internal/node`.
