# A site's keys in force differed from those that it published

State: fixed

Ids: tickets-9, tickets-10, reports-6, S3 and S12 of 46529776

Found by: model testers, and a model's reading of the specifications

**How it showed.** A site's only key stayed good after the site had removed it, also through a door's restart. A key with an `x5t` in hex was dropped in silence, and its tokens got 401. A token without a `kid` got 401 for up to a minute after a rotation.
Over half of a crowd that showed a new key during a reading waited for a second one, and an empty fleet then refused them as `busy`.

**Cause.** Each was a guess in place of the site's own word. An empty set was taken for a fault, the copy on disk was trusted at any age, the library checked digests that prove nothing here, and only an unknown `kid` caused a reading. The wait for keys also counted as time in a door's queue.

**Fix.** The usable keys of the latest well-formed set are in force, even if there are none. A token that none of them has signed is tried again after every reading, and is denied only on one that began after it came. The copy on disk counts only once a reading has failed. Keys that are left out are named in the log and in `status`.
The URL is read every 45 s, and every 5 s after a failure, where a minute overran the promised minute.

**Cost.** A provider's mistaken empty set locks newcomers out. A forged token waits up to 2.5 s for its 401, as one with an unknown `kid` did, and gets 503 while the URL fails. A door that starts while the URL hangs is not ready for 2.5 s.

**Tests.** `TestEveryVerdictIsThatOfASetOfTheLastMinute` and the others of `rotation_test.go` in `internal/control/jwks`. `TestAnOutageShutsNobodyOutEvenAfterARestart` had an empty set among its faults, and now has an object without `keys` in its place.
