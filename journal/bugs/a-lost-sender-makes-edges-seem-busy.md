# Our clients are told "busy" after a zone is lost with the only sender

State: partly fixed

Ids: K18

Found by: a model tester, in 6 of 40 seeds

**How it shows.** Nine viewers lose their zone and their stream. While they ask again, one or two are told that viewers come faster than the edges admit them. They play once a sender is back, so only the reason is wrong.

**Cause.** A door sends an edge one offer at a time until it has had credit from it. The edge kept that first offer for 2 s, while it waited for word of the stream from the lost zone.
A second offer ran out of time in the door's line, and the door took any such end for a line that was too long.

**Fix.** If the edge has answered no offer during the whole wait, and its last word was not that credit is scarce, the door says `unavailable`, and that the edge has yet to answer (`placement/line.go`). It is still a refusal, so another edge's `full` does not stand for the fleet.
An answer of `unavailable` does not count as one, since that is how the edge ends its wait for the stream. While it did count, a rare seed still said `busy`.

**Cost.** None was measured.

**What is left.** Stock players end their sessions if no sender returns within the 15 to 30 s for which they wait.

**Test.** `zone-is-lost-with-the-only-sender` now judges all viewers, where it judged only stock players. It failed 4 seeds of 16 without the fix.
