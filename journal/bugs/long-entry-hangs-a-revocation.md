# One long entry hung a request to revoke

State: fixed

Found by: a model tester, as a lead beside the finds `tickets` of 46529776

**How it showed.** `POST /revocations` with one entry of 100,000 times `a-` had no answer in 20 s.

**Cause.** A token may follow a label and a hyphen, so the whole rest of the word was decoded again at every hyphen.

**Fix.** Each attempt now reads only as far as its first mistake. That costs nothing.

**Test.** `TestALongEntryIsNotDecodedAgainAtEveryHyphen` counts the bytes that are allocated.
