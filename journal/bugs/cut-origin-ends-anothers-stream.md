# An origin sends a false end for another that it cannot call

Ids: shelf-9, of 7c3d1276
State: fixed
Found by: a model tester of the operator's tools

**How it showed.** Only the link between two origins was cut. A sender went on for 20 s and said goodbye. The other origin sent `origin-lost`, dated at the start of the cut. The true `stopped` had the same ID, so the receiver ignored it.

**Cause.** Once an edge had called the stream not live for 15 s, any origin ended it, even if the sender's own origin was known to be alive.

**Fix.** While gossip shows the sender's origin alive, the end is left to it, unless this origin has already heard of the goodbye.

**Cost.** If that origin cannot reach the receiver either, or has no `--webhook`, the end waits until the link heals. The tester also saw a crashed sender's end take 47 s in this cut, once. We did not trace that.

**Test.** The schedule `webhooks-past-a-cut-link`, whose four seeds fail without the fix.
