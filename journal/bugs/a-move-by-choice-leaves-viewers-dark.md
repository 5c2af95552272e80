# An edge gives up a healthy session before its viewer has another

Ids: core-1, core-2 and core-3 of 202fe6f4

State: partly fixed

Found by: a model tester, with real processes

**How it showed.** An edge was added or restarted, and the others asked our clients to move to it.

| Case | Before | After |
|---|---|---|
| The only door was down for 30 s | 21 to 23 of 45 were dark until it was back | Five froze for 1.3 s |
| The site had removed the key that signed their token | 33 of 45 were dark for good | Six froze for 1.3 s |
| One of their two streams had a keyframe every 10 s, and its sender ignored requests | Up to four of 60 froze for 3 to 5.4 s | Nobody froze |

The figures after the fix are of one run each, on a shared machine, of a build that rested after the first such viewer. The web player [kept asking](page-never-forgets-a-move.md) after a move that was called off.

**Cause.** A move for balance ended like a drain: the edge stopped each picture at a keyframe, and closed the session within seconds whatever had become of the viewer. Nor did it notice that those whom it had sent arrived nowhere.

**Fix.** In a move that the edge could do without, only the viewer ends the session. Each picture goes on to its own keyframe, and the move begins only if every sender answers requests or has one due.
A viewer who still answers 1.2 s after its last picture gets them all back from the cache, without the drain's cursor. Our clients already took such frames to mean that the drain was off, since a backup can send them. The edge asks that viewer no more, and after two such viewers in a row it moves nobody by choice for 30 s.

**Not built.** The edge could go on sending until the next edge has begun. But a browser cannot be kept from showing a frame twice, and without a word from the door the edge cannot know where to stop.

**What is left.** Those who were asked before the first came back freeze once, for 1.3 s plus the time between their streams' keyframes. They also have no backups from then on, so a failure of the edge costs them a new session.
A drain, or a verdict on the edge, also ended the session of a viewer whose key had gone. A site's removal of a key now marks the sessions [as that of a secret does](restart-after-a-rotation-drops-our-clients.md), at the same cost, which `TestOurClientsOutlastARollingRestartAfterTheirSiteHasRemovedItsKey` shows for drains. That needs `--token-keys` at the edge, and a backup.

**Tests.** The schedules `new-edge-without-a-door` and `new-edge-with-rare-keyframes`, which failed 8 and 7 of 8 seeds before.
