# A restarted relay was ready before it had its children's streams

Ids: crowd-9 of f187c207

State: fixed

Found by: a model tester (crowd)

**How it showed.** With 20 streams, the second of two relays was restarted 1 s after the first was ready. All viewers froze, for up to 5.2 s.

**Cause.** In a selective fleet a relay wants no stream until edges have dialled it, so it was ready with none. It then fetched each from its latest keyframe, and live chunks waited behind those.

**Fix.** A new relay in such a fleet is not `ready` until its children have had 2.5 s to dial, and it has caught up with all that they want. It feeds them meanwhile, and waits 12 s at most. A faster catch-up alone had left freezes of 1.6 s.

**Cost.** Such a node's `/readyz` passes at least 2.5 s later, and `status` calls it `unfed` until then.

**Not built.** A draining relay could feed each child until that one's other relay has caught up. That would also cover an operator who does not wait for `/readyz`.

**Tests.** `TestARelayThatIsWarmTakesOverWithoutAFreeze`. Going by the old readiness, it freezes for 4 s.
