# A byte order mark made one secret two keys

Ids: upkeep-7

State: fixed

Found by: a model tester (operator's tools)

**How it showed.** A new secret that was saved with a mark was appended in step 1 of a rotation, and put first in step 2. The fleet split until every node had done step 2.

**Cause.** A mark was removed only at the start of the file.

**Fix.** It is removed at the start of each line. The test of slips expected a warning for such a line; it now reads as the secret that it is, which the new test checks.

A note after a secret stays part of that secret, since released files may hold any text there. Dropping the note makes another secret.

**Cost.** None.

**Test.** `TestASecretWithAByteOrderMarkIsTheSameOnAnyLine` in `control/secret`.
