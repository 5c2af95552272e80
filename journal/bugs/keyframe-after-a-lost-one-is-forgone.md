# The keyframe that would end a standstill was not repaired

State: fixed
Found by: the simulation, in seed 15 of `mobile-links`

**How it showed.** A viewer on a swinging link had no picture for 3.005 s.

**Cause.** The edge gave up a large keyframe, sent that of a lower layer a second late, and lost three of its packets. The late packets of the first made the picture seem to be sliding behind, so the second was given up too.

**Fix.** The keyframe after a frame that was given up does not count as sliding. Its repairs keep the usual limit on lateness. More grace for that keyframe was tried first, and changed nothing.
