# A drain cut the sound

Ids: clients-8, record-9, core-8

State: fixed

Found by: model testers (clients; record; core)

**How it showed.** With a still picture, a drain brought 11 s of silence. Sound alone lost 5 to 14 packets. With a moving picture, a round trip of 160 ms lost a third of a second.

**Cause.** The old edge ended the sound at the picture's cursor. For a still picture that lay in the past, and no video packet came to tell the viewer. For a moving one it lay 0.5 s ahead,
and a join takes five round trips. The next edge starts its sound live, so nobody sent what lay between.

**Fix.** Sound has no hand-over point. The old edge sends it until the session ends, and the client changes over when the new edge's arrives. Packets of sound carry the drain's CSRC too.
An offer with `a=spillway-overlap`, which our clients send, keeps its session for at least 5 s, or until the client ends it.

**Not taken.** Starting the new edge's sound at `after=` would deliver every packet, but late, which is heard as the same gap. Keeping every session for 5 s would add that time to a stock client's gap, since it moves only when its session ends.

**Cost.** Sound comes twice for a moment, and a client that overlaps sessions must play only one. A drain whose viewers find no other edge takes 5 s, where it took up to 2.6.

**Tests.** The schedule `drain-with-sound` in `sim`; `e2e/browser/drain.test.js`.
