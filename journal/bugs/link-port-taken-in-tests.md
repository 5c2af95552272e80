# A test's node lost the link port that it had been given

Ids: none

State: fixed

Found by: a run of `.ci/run`

**How it showed.** One test of `internal/node` failed once as its node started, with "address already in use".

**Cause.** A node holds its link port, closes it, and opens it again for the tree. By the code, another test's socket or a forked child can have it in between. That was not reproduced.

**Fix.** The harness starts such a node again, if the kernel chose the port. A node with a fixed port outside the ephemeral range has no such rival. Handing the open socket to the tree would close the gap, and was not built.

**Cost.** None.

**Test.** None: it is a fault of the harness.
