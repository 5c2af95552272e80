# Firefox stays frozen after a sender's return

Ids: frames-9 of 46529776; views-1
State: partly fixed
Found by: a model tester, who judged the clients by real decoders

**How it showed.** A sender with a keyframe every 250 pictures died while a newcomer in Firefox was catching up. Once it was back, that viewer stayed frozen for 8 to 10 s longer than a settled one.

**Cause.** An edge stamps no cached picture later than its sender's last. With no newer frame, seconds of pictures are stamped 2 ticks apart. Firefox evidently sets its clock by them, and holds the next sender's frames back.

| Option | Verdict |
|---|---|
| Let the stamps run on with the clock | It would help stock players too. But cursors and migrations rely on a stamp being no later than the stream, and an `after=` that lies 700 ms ahead can count as another timeline. Not built |
| Stop the catching up while the sender is silent | A joiner of a screen that has come to rest would never reach its latest picture. Not built |
| **The player takes a new session** | Chosen. It does so once five steps of its cursor were flat, and whole frames have then come for 0.5 s with none played |

**Result.** The tester's script gave 8.6 s before, and 0.8 s after.

**Cost.** One offer for such a viewer, in its own seat.

**A regression of that fix** (views-1). Chromium holds such frames for about 1.2 s and then plays on. The rule took its session away too, and the new one waited for a keyframe: 5.5 s in place of about 3. It now applies only to Firefox.

**What is left.** A stock player in Firefox still freezes.

**Tests.** `web/test/mistiming.test.js`. `TestAJoinersStampsKeepPaceAfterItsSenderHasStopped` is expected to fail.
