# A site's claims were misread

Ids: access-12 of f187c207

State: fixed

Found by: a model tester (access)

**How it showed.** A revoked numeric `sub` got in as `1.2345678E7`. A claim `Stream` lifted the limit of `stream`. The largest `exp` counted as expired.

**Cause.** Only `.0` was cut from a number, `encoding/json` matches names in any case, and the time overflowed.

**Rejected.** Ignoring other cases altogether would widen tokens that are already out: one with only `Stream` would hold for all streams, and one with only `Sub` would escape its revocation.

**Fix.** Claims are read from a map, and the exact name wins. A whole number is written as its digits. Times end at the year 9999.

**Cost.** A holder that was revoked under such a spelling must be revoked by its digits.

**Test.** `TestClaimsMayBeNumbers`, `TestAClaimInAnotherCaseReplacesNone` and `TestTimesDoNotOverflow` in `control/token`.
