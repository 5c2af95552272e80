# A new container took a stopped packager's state directory

State: fixed

Found by: a model tester of new fixes, on real processes (takes-2)

**How it showed.** Containers with default names and ports shared one volume. A packager was killed with 23 s in its spool, and a new edge started. The edge renamed and took that directory. The spool was never sent, and nothing warned.

**Cause.** [A seat](new-secret-or-host-name-loses-the-state.md) was a name as given and a gossip address, and those are alike in all containers.

**Fix.** A seat also has the node's roles. A node cannot tell whether it replaces a stopped one or joins it, but one with the same roles finishes that one's work: it sends the spool and the webhooks, or warns of a spool for another bucket.

**Cost.** A node that gets a new host name and new roles at once begins with a new directory. It takes in the revocations, usage and orders, and leaves the spool and unsent webhooks behind.

**Test.** `TestAContainerNeverTakesTheDirectoryOfOneWithOtherRoles`.
