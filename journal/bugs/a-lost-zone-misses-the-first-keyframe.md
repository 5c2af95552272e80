# Some of a lost zone's viewers miss the standby sender's first keyframe

State: fixed

Found by: a model tester, as the second reader of two schedules whose limits had been widened

**How it shows.** The aim is 3 s. With a lowest layer of 6 Mbit/s, 2 seeds of 40 took 3.01 and 3.03 s. Beside narrow links, a viewer had no video for 3.5 s.

**Cause.** These viewers begin at the standby's second keyframe, which the origin asks for 2 s after the first. That leaves about 0.2 s for its delivery.
The first can come before the owner's term has ended, and the backup may then not use it. Why it is missed on a full link was not traced.

The regular schedules meet it too: `zone-is-lost-beside-narrow-links` in 1 or 2 seeds of 100, and both `zone-keeps-a-dead-edges-viewers` and `zone-is-lost` in about 1 of 300, by a few milliseconds.
In those two the first sender had published again and taken over from the standby. Their limits stand.

**It was the usual case.** Only the 3 s were rare. Beside narrow links, most of the lost zone's viewers began at the second keyframe, after 2.6 to 2.9 s. Each row adds one change to the last, in 48 seeds with 1,824 stock players, of whom about 1,150 were in the lost zone.

| Change | Gaps over 2 s | Our clients over 3 s, of 960 |
|---|---|---|
| None | 758 | 18 |
| A backup that cannot carry a silent zone's sessions claims them without the usual 900 ms. Not kept | 758 | 18 |
| A backup lowers its own viewers' layers as soon as a zone falls silent (`standby/lost_zone.go`) | 746 | 2 |
| A lowered viewer opens a new sender's publication on its lower layer. It used to keep its old one for another group | 531 of 1,368 | 0 of 720 |
| The origin asks its standby only once the lost zone's terms have ended | 455 | 1 |
| A backup skips nothing of a publication that resumes the very sender that the failed edge followed | 64 | 1 |

**A wrong guess** was that room was what they lacked. The times at the cursor showed that the keyframe was 20 to 130 ms too early, by the term and the 250 ms by which two origins may differ.
In `zone-is-lost`, which has room, gaps over 2 s fell from 135 to 7 of 576.

One seed in 80 still failed. Its zones were 114 ms apart, one pact had measured just over 120, and that made its term four round trips longer and not one. The extension now grows by degrees.

**Cost.** All viewers wait 0.2 s longer for a standby when its predecessor's whole zone is silent. A zone that is cut off has the others lower their layers for a moment, if they are full.

**Tests.** `zone-is-lost-under-a-thick-stream` and `zone-is-lost-beside-narrow-links` have their first limits again, in place of two expected failures.
