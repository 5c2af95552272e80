# A drain left viewers of a slow, silent stream dark

Ids: watch-3, watch-5

State: fixed

Found by: a model tester (clients and connectors)

**How it showed.** With one frame a second and no sound, 4 drains of 10 stopped the picture for 6 to 7 s. b88c99b took 2 s.

At 30 frames a second, a viewer whose picture had yet to begin at a second draining edge stood for 3 to 6 s.

**Cause.** News of a drain rides on packets. If the next frame was the keyframe at which the edge stops, none carried it. The fix for sound in a drain then kept the session for 5 s, because its offer had a line of sound.

**Fix.** A session outlasts its pictures only while sound flows. Otherwise it ends, and that tells the viewer.

**Cost.** Sound that pauses for over 600 ms during a drain gets no overlap.

**Test.** The schedule `drain-slides` in `sim`, of which 6 seeds or more of 20 failed without the fix.
