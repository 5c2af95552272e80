# A refused post from an old release's door overtakes a confirmed one

Ids: claim-8 of 4aca3fe0

State: fixed

Found by: a model tester of new fixes

**How it shows.** During an upgrade, a door of f187c207 is cut off, and a post there gets 503. The next gets 204 elsewhere. After the heal, viewers get the refused one last.

**Cause.** The old door's call has no deadline, so the origin takes it whenever it comes.

**Fix.** A post's number is the time at which its door had it. The origin refuses one that lies further behind its latest message than the old door waits for an answer. Refusing every lower number would also refuse posts that merely overlap.

**Limit.** That relies on the doors' clocks. One that is ahead can still make its late post the latest. No supported release has such a door now, and an origin refuses its call.

**Test.** `TestALatePostFromADoorOfThePreviousReleaseIsNotTheLatest`.
