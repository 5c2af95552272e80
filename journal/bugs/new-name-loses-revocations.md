# A node under a new name admits the holders that it had revoked

State: fixed

Found by: a model tester

**How it showed.** A lone node with default flags confirmed a revocation. It was restarted under another host name, as a container is that is made anew on the same volume. It then admitted the holder, and gave no warning.
A second `spillway node` also left an empty `NAME+2` before it failed on its ports. Had the first just exited, it would have served from that.

**Cause.** The [default directory](../replica.md#the-default-directory) goes by the node's name, but revocations belong to the fleet.

| Option | Verdict |
|---|---|
| Give the image and the unit a fixed `--state-dir` | It does nothing for a laptop, or for a changed `--name` |
| Take over a free directory of the same fleet | It may be that of another node on the machine, which is only stopped |
| **Merge the entries of the fleet's other default directories at the start** | Chosen. Entries merge in any order, so this is as safe as reading a node that has returned |

**Fix.** As chosen. Only entries are taken, so a new directory still counts as an empty disk in a cold start. A node now opens its ports before it claims a directory.
It also starts if it cannot update its own directory's marks, which a full disk after a rotation had prevented.

**Limits.** Timed messages and unsent webhooks stay under a former `--name`, but [follow a new host name](new-secret-or-host-name-loses-the-state.md). A node that has `--state-dir`, another `$HOME` or none reads no default directory of an earlier run.

**Tests.** `TestALoneNodeKeepsItsRevocationsUnderANewName`, `TestANodeThatIsStartedTwiceTakesNoSecondDirectory` and `TestANodeStartsOnAFullDiskAfterARotation`.
