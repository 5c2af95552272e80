# A drained origin's senders ran into the doors' limit

Ids: crowd-8 of f187c207

State: fixed

Found by: a model tester (crowd)

**How it showed.** An origin with 550 senders was drained in a fleet with one door. About 600 offers got 429, and the last sender was back after 7 to 9 s.

**Cause.** The senders' turns are spread over 2.5 s, in which a door took only 325 publications.

**Fix.** Offers with `resume=` have an allowance of their own, as large as a whole origin. They are not exempt, since a sender in a tight loop sends that key too.

**Cost.** A door can pass on 1,024 more offers at once. Stock encoders send no `resume=`, and keep the old limit.

**Tests.** `TestAllOfAnOriginsSendersMayPublishAgainAtOneDoor`.
