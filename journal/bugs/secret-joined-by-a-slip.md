# A slip in a rotation replaced the secret in force, in silence

Ids: tools-11, shift-2

State: fixed

Found by: a model tester (the operator's tools)

**How it showed.** `spillway secret >> cluster.key` on a file with no last line end, a note after the secret, or a byte order mark from `cat`. Every token was then refused, and movers gave up.

**Cause.** Any line of 16 characters is a secret.

**Fix.** A new line that holds a secret in force, which has no line of its own any more, is an error. The node keeps what it has, and `status` warns.

**Tried.** Dropping notes and inner byte order marks when the file is read would change the keys of files that users hold. So a node that *starts* on such a file cannot know, and does not join its fleet.

**Cost.** A right file can pass for such a slip, as below.

**Test.** `TestASecretThatASlipHasJoinedToOtherTextStaysInForce`.

## The right file was refused after a bad paste (shift-2)

A new secret that was pasted without its last character came into force. The whole one then looked like that with other text, so the node refused every later step, and went on taking tokens of the old secret.

A line in the exact form that `spillway secret` makes now counts as whole. The same holds after a paste with too much, unless that paste is the secret that signs. A secret of another form still takes a restart, which the warning now says.

`TestANewSecretThatWasPastedBadlyCanBeMended` was seen to fail without the fix, and the script passes.
