# A node without a disk took it that nobody was revoked

Ids: state-5 of f187c207

State: fixed

Found by: a model tester (state)

**How it showed.** Only the voters had `--state-dir`. They died, an edge restarted, and it served a revoked holder.

**Cause.** A node waited for the list only if it had itself seen a member with a state directory.

**Fix.** A node that has any entry says so with its member list, and every node that hears it passes it on. `revoke --list` fails at a node that has not joined.

**Cost.** Such an edge accepts no token until the voters are back. [One that has met no other node](forgotten-node-not-named.md) still cannot know.

**Test.** The schedule `revocations-stateless-edge` in `sim`.
