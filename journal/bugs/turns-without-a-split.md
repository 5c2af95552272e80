# A sender stays in turns although the fleet is whole

Ids: gate-3, last-5, last-6, last-7
State: fixed
Found by: model testers (the fixes to origins and handshakes; the last fixes)

**How it showed.** A browser 400 ms away had its standby stopped in good order. From then on it was asked for a keyframe only every 5 s, and viewers whose edge died waited up to 5.5 s.
A standby that had taken over did the same.

**Cause.** The fix in requests-in-a-split.md. An origin that lost sight of the other connection kept to the turns for the rest of the session, and never found out whether that connection still existed.

**Fix.** Such an origin asks every other origin twice a second which streams it has senders of (`node/lost_senders.go`). When each has none of this stream, is drained, or refuses the connection, the turns end a window later (`tree/solitude.go`).
That an origin answers is not enough, since calls may pass where links do not. One that does not answer stays a suspect, even after gossip has forgotten it.

A sender that has been silent for 2 s counts as none, but only for 2 s from each question. If it comes back out of the other's sight, its origin asks it nothing for those 2 s and a window.

At first that wait followed every silence. In a split it opened both sides at one instant, and both asked (last-5); beside a dead machine, a sender with rare frames was never asked (last-6). It now follows only a silence of which another origin has been told.
What was left of last-5 had other causes, in requests-in-a-split.md.

Beside a dead machine, a sender of one frame a second was never asked (last-7). Its turns kept their place between its frames, where the gate took it for silent. The gate now counts silence from the end of a sender's usual pause,
which is the shorter of its last two. The script's movers then had their picture after 7.2 s; at two frames a second, after 2.7 s.

**Tries that failed.** Counting every session as a sender: that of a crashed encoder lasts about 30 s, and the turns lasted as long (3 of 20 seeds of `twin-leaves`).

**Cost.** Two small calls a second to each other origin while the doubt lasts. A sender that is back from 2 s of silence, and whose other connection is neither in sight nor known to be gone, is not asked for 4.15 s.
Once the other is known to be gone, a new connection that starts behind a later split is of a side that has never met this one (open in requests-in-a-split.md).

## What still waits, and why

While an origin that is not drained gives no answer at all, the turns go on. Its machine has lost power, and nobody else asks the encoder; or it is behind a cut, and asks. Asking freely is wrong in the second case, so the request is held back for its turn.

A sender that has answered ICE checks and then stops is asked again only 32 s after its last request, once. The way to it holds or drops packets, and a second request would arrive with the first; or it has only stopped answering checks.
A keyframe does not tell those apart, since it may be the encoder's own. The first case loses nothing by the wait, as the check is repeated each second and its answer ends it. The second breaks RFC 8445.

**Tests.** The schedule `twin-leaves` (either connection says goodbye, crashes, or dies with its origin), which fails on 20 of 20 seeds without the fix;
`TestASenderThatWasMuteBehindASplitIsAskedInTurnAgain`, `TestASenderOfOneFrameASecondIsAskedInItsTurn` and `TestAnEncoderThatPausesInASplitIsAskedSoonAfterAndInTurn` in `treesim`; `TestAnOriginLearnsWhichOthersMayHaveASender` in `node`.
Then expected to fail: `TestASenderOfOneFrameASecondIsAskedInTimeForAMoverBesideADeadMachine` in `treesim`, and `TestASenderThatStopsAnsweringChecksIsAskedInTimeForAMover` in `origin/keyframe`.
A schedule with a real split and newcomers was dropped: it passed even when the turns were ended wrongly. `treesim` runs the turns through a split with a model of the calls.

## With permits

[Permits](../permits.md) replace the turns and the search for lost senders, so a dead machine delays nobody while a majority of the voters lives. The test of one frame a second passes.
A sender that stops answering ICE checks is still asked only every 32 s. That is what keeps P3, and the manual states it as a requirement.
