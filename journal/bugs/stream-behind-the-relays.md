# A stream that began behind a cut to the relays was never found

Ids: tree-6, K11

State: fixed

Found by: a model tester (tree); choosing-parents.md

**How it showed.** A zone's relays, or the only relay, had lost one origin. A sender then published there, and those edges said `not-live` for good.

**Cause.** An edge dialled an origin only for a publication that it knew. A relay took an origin for gone after 15 s, whatever gossip said.

**Fix.** Relays name the origins that they have word from. An edge dials any that is expected and that none of its relays names (`tree/reach.go`). An origin is expected for as long as gossip has it alive.

**Tried.** Doubting `not-live` only after a second without word left three false answers before the edge had its own link. It now doubts after 250 ms, with the time on the way left out.

**Cost.** Every edge dials an idle origin that has died, for about 15 s, as it already did one with a sender.

**Test.** `TestAStreamThatBeginsBehindACutToTheRelaysIsFound`.
