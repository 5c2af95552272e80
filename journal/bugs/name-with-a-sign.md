# A name that began with a sign could not be revoked

Ids: tools-4

State: fixed

Found by: a model tester (tools)

**How it showed.** Buyers named `+491701234567` and `-Nx3kQ_7bV2` played on, and their lines were called bad.

**Cause.** A name's first character had a rule that no document states.

**Fix.** Any of a name's characters may come first, as long as it has a letter, a digit or `_`.

**Cost.** A line such as `-ann` is a name of its own, where it was a bad line.

**Test.** `TestANameMayBeginWithAnyOfItsCharacters` in `control/token`.
