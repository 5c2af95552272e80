# An undo called a holder let in while a file refused it

Ids: state-17 of f187c207

State: fixed

Found by: a model tester (state)

**How it showed.** `revoke --undo` said "Let back in", and the door went on saying `revoked`.

**Cause.** No node was asked about its `--revoked-file`.

**Fix.** Each node's reply names the restored holders that its file has. The command fails, and names those nodes.

**Cost.** None. A node of the previous release does not say.

**Test.** `TestAnUndoNamesTheNodesWhoseFileStillHasTheHolder` in `node`.
