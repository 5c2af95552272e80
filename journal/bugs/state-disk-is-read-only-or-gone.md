# A state disk that was read-only stopped a start, and one that was gone took writes

Ids: soak-3 and soak-9 of 872eb005

State: fixed

Found by: a model tester of the operator's tools

**How it showed.** A packager did not start on a read-only disk that also held its state directory. A revocation that was confirmed while the only voter's disk was unmounted was lost at the next start.

**Cause.** A node held its directory by a lock file, which needed a write, and then wrote to whatever had that path.

**Fix.** The node locks the directory itself. A write of revocations counts only if the path still names the directory from which they were read.

**Cost.** If somebody replaces a running node's directory, the node stores no revocation until it is restarted, and `status` warns.

**Tests.** `TestAWriteUnderAnotherDirectoryDoesNotCount` and `TestLockingAStateDirectoryWritesNothing`.
