# SIGHUP or SIGUSR1 ends an edge's covered sessions

Ids: roll-1 of 813800dd; it was never released
State: fixed
Found by: a model tester, on the operator's tools

**How it showed.** After either signal to an edge, none of its 10 covered stock viewers played. After SIGKILL all did.

**Cause.** The fix of [`up` killing its nodes](up-kills-its-nodes.md) took both signals for the end of the whole fleet, and closed the sessions without a drain.

**Fix.** A node drains at SIGHUP. Only a node that `up` or `demo` has started heeds SIGUSR1.

**Cost.** None.

**Test.** `TestANodeDrainsAtAHangUpAndOutlivesALogRotation` in `cmd/spillway`.
