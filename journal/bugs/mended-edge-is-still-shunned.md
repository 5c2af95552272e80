# Doors shun an edge for seconds after viewers can reach it again

Ids: row 11 of the review of the checks of f187c207

State: open

Found by: seed 170 of `edge-fails`, once a refusal no longer excused a failover

**How it shows.** An edge is cut from its viewers for 4.5 s, and the other edge has no seats for some of them. They hear `unavailable` for 6 s after the cut has healed, and their video is back after 12 s. That breaks P5.

**Cause.** A door remembers for 10 s that viewers could not reach an edge. It sends none there meanwhile, so it cannot learn that they can. No fix was tried, for lack of time.

**Test.** `TestKnownIssues/a-mended-edge-is-still-shunned` is expected to fail. Five seeds of 20 show it.
