# Zero bytes in a secret file were taken for a secret

Ids: upkeep-5

State: fixed

Found by: a model tester (operator's tools)

**How it showed.** A file that had its new length but not its new bytes, as after a loss of power, was taken in silence. A token signed with 53 zero bytes put a sender on air.

**Cause.** A line was checked only for its length.

**Fix.** Runs of zero bytes do not count towards it. A node does not start on such a file, and a running one keeps its secrets and warns.

**Not taken.** Refusing every control character. Files of random bytes, or UTF-16 without a mark, are good secrets in released fleets.

**Cost.** None.

**Test.** `TestBadSecretsAreRefusedWithoutBeingQuoted` in `control/secret`.
