# A viewer who was failing over waited behind the refused crowd, for room that was only reserved

State: fixed

**How it showed.** In one seed of 40 of `reserved-deaths`, one of 260 viewers took 5.7 s to resume.

**Cause.** The last room was held for a moment by offers that had not connected. The door told the viewer `busy`, with the wait that it gives the whole refused crowd, which was 2 s.

**Fix.** Such a viewer is told to wait 1 s, the least that a door gives for want of room.

**Test.** `TestRetryAfterGrowsWithTheCrowdThatIsRefused` in `admission`.
