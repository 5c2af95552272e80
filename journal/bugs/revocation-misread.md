# A pasted link revoked nobody

Ids: operator-1, doors-2, access-7

State: fixed

Found by: a model tester (operator, doors)

**How it showed.** A link with a setting before its token counted as one entry, with no warning, and its holder played on. So did a token whose JSON had spaces.

**Cause.** Only `#token=` was spared from being a note, and a token was known by the letters `eyJ`. What was left passed for a name.

**Fix.** `token/entry.go` keeps a `#` whose settings lead to a token, and knows a token by decoding its parts. A link with no token, a part of a token, a ticket and a name of over 128 characters are bad lines. A line in UTF-8 at the end of a file in UTF-16 is reported too.

**Cost.** Such lines in a stored file are now reported. They never revoked anybody.

**Test.** `TestTheFileReadsAsPeopleSaveAndTypeIt`, `TestATokenIsFoundHoweverItsJSONIsSpelt`, `TestABadLineIsReportedAndLetsNobodyBackIn` and `TestTheRevocationsOfReleaseB88c99bStillHold` in `control/token`.

**A second look.** A later test from outside pasted links with `#/live?token=`, `#access_token=` and a bare `#`, which still passed for names. A `#` after a `/` now belongs to the link if a token follows before the next note. The same test shows it. For the link with no token, and for UTF-16, see good-revocations-refused.md.
