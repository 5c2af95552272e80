# A lone sender is not asked for keyframes while most voters are silent

Ids: near-1 of bcebadf8

State: partly fixed

Found by: a model tester of new fixes

**How it shows.** The machine of the only voter, or those of two of three, is lost or switched off. No lone sender is then asked, after 30 s with one voter and at once with three, so viewers who fail over get no video from an encoder that makes keyframes only when asked. f187c207 promised that such a sender needs no voters.

**Cause.** It is the cost of [keeping P3 in a split](unranked-connection-in-a-split.md). The origin cannot tell silent voters from a majority that is asking another connection of the same encoder.

**Fix, for browsers.** They are the usual encoders that make keyframes only when asked, and they give each connection its own encoder. So the door takes a browser without a `priority` to have said `encoder=own`.
It requires both a browser's headers and a browser's offer. A page can pass on a device's offer, and a program with a browser's library can share an encoder. Chromium 156 and Firefox 153 were both recognized. Safari was not tried.
A browser that is not recognized claims its stream as before. One with a `priority` still takes permits, as f187c207 promised.

**Why no rule keeps both promises for other senders.** Origin A has the lone sender, and the only voter V has gone silent.

1. V's machine is lost. A must ask.
2. V has restarted beyond a split, beside an origin B that has never met A. The encoder connects to B too.
3. V and B are a whole new fleet, and A does not exist. B must ask whenever its viewers need that.

A cannot tell 1 from 2, and V and B cannot tell 2 from 3. So both ask in 2, at times that neither knows of. The script claim-3 is that history, and near-1 is the first.

**Rules that were tried or dropped.**

| Rule | Why not |
|---|---|
| Remember that a voter had stopped | It was built, and broke P3 in claim-3 |
| A claim that was once accepted lasts for its connection | A restarted voter has forgotten it, as in history 2 |
| The same, with claims on the voters' disks | Voters need no disk, and may lose one. Also, a voter cannot tell a lost origin from one that is cut off, so it must bar every later sender of the stream for good. One lost machine would then stop requests in any fleet, also with three voters |
| Ask while a majority of all nodes, or every known origin, agrees | B is not among the nodes that A knows |
| The sides take turns by the clock, or wait after any keyframe | B does not know that there are sides, and two requests can cross before either's keyframe comes |

**Tests.** `TestOfLoneSendersOnlyABrowserIsAskedWhileTheOnlyVoterIsSilent`. `TestALoneSenderIsAskedWhileMostVotersAreSilent` is expected to fail.
