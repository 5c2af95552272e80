# Revocations that end

**Problem.** The list held 100,000 entries and never forgot one, and each change rewrites it at every node.

| Option | Verdict |
|---|---|
| Every entry ends after a fixed time | A token can be signed for any length, so some revoked holder would get back in |
| An entry ends with its token | Most entries name a holder, whose tokens the fleet has never seen |
| **The operator gives a length, with `--for`** | Chosen. Without it an entry lasts for ever, as before |

An entry has two times. One ends the revocation. At the other, a day later, every node drops the entry. They differ because an old disk may still hold an entry that this one replaced. If the newer one were dropped first, the older would come back into force.
So the time of dropping is the latest of all the entries of that key, and never if one of them had no end. An undo keeps that time too.

Release 0.7.1 drops both fields, and would keep the holder out for ever. The change is therefore refused while such a node is a member. After a rollback the entry has no end, which errs on the side of refusing.

The file is still rewritten whole, since 0.7.1 must be able to read it after a rollback.
