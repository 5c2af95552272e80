# Retention removes a broadcast's symbolic link

Ids: shelf-1, of 7c3d1276
State: fixed
Found by: a model tester of the operator's tools

**How it showed.** A broadcast's folder was a link to another disk. When one of its streams had wholly expired, the link was deleted, and a live stream's replay lacked 1,380 of 1,550 pictures.

**Cause.** `os.Remove` spares a folder with something in it, but removes any link.

**Fix.** Retention uses `rmdir`. That costs nothing.

**Test.** `TestRetentionLeavesSymbolicLinksToFolders`.
