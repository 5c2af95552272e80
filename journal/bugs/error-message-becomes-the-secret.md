# An error message in the secret file became a node's only secret

State: fixed

Found by: a model tester (restore-12)

**How it showed.** A job saved `{"errors":["permission denied"]}` in the file. Real tokens got 401, and one that was signed with that text played.

**Cause.** Any line of 16 characters was a secret.

**Fix.** A file with none of the secrets in force is taken only if its lines are of their kind: as `spillway secret` makes them if one in force is, and otherwise single words. Refusing every such file was not possible, since a node that has missed a rotation gets one.

**Cost.** Replacing all secrets at once by another kind needs a restart. A starting node still takes any long line, because every secret file of an earlier release must open. So does a running one, beside a secret in force.

**Test.** `TestAnErrorMessageReplacesNoSecretButANewSecretDoes`.
