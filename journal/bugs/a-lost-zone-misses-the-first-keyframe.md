# Some of a lost zone's viewers miss the standby sender's first keyframe

State: open

Found by: a model tester, as the second reader of two schedules whose limits had been widened

**How it shows.** The aim is 3 s. With a lowest layer of 6 Mbit/s, 2 seeds of 40 took 3.01 and 3.03 s. Beside narrow links, a viewer had no video for 3.5 s.

**Cause.** These viewers begin at the standby's second keyframe, which the origin asks for 2 s after the first. That leaves about 0.2 s for its delivery.
The first can come before the owner's term has ended, and the backup may then not use it. Why it is missed on a full link was not traced.

The regular schedules meet it too: `zone-is-lost-beside-narrow-links` in 1 or 2 seeds of 100, and both `zone-keeps-a-dead-edges-viewers` and `zone-is-lost` in about 1 of 300, by a few milliseconds.
In those two the first sender had published again and taken over from the standby. Their limits stand.

**Tests.** `a-lost-zone-misses-a-thick-keyframe` and `a-lost-zone-overfills-narrow-links` have the first limits, and are expected to fail.
