# A move from one fleet to another showed pictures twice, or blamed the link

Ids: desk-2, desk-14

State: fixed

Found by: a model tester (operator's tools)

**How it showed.** One encoder fed an old fleet and a new one, and the old edges were drained. Go viewers stepped back by up to 0.4 s. Others skipped a group, and said `link-too-thin` on loopback.

**Cause.** Two fleets share no timeline, and their ticks are of one kind by chance. And the Go client measured the link by the deltas that it threw away, against a rate that includes keyframes.

**Fix.** A door that has no word of the mover's edge says so (drain-across-a-split.md). The client blames no link for a group that it skips itself.
A client of b88c99b heeds neither, so the manual's upgrade stops the old origins and drains no edge.

**Cost.** Such a move is a failover, with a gap of about 2 s.

**Tests.** `TestALinkIsNotBlamedForAGroupThatTheViewerSkipsItself` in `client/viewer`; the schedule `split-drain-same-ticks` in `sim`.
