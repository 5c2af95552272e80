# A session is lost if its edge fails during an ICE restart

State: fixed

Found by: the schedule `outlive-overlaps`

**How it showed.** In 2 of the first 60 seeds, an edge failed about 50 ms after a viewer had asked for a restart, and no backup went on with the session.

**Cause.** A restart dismissed the standbys and made new ones. Those had no lease for a few ticks, and no path to the viewer until the client had the reply.

**Fix.** A backup keeps its hold, its lease and its paths, and changes only the credentials. The owner keeps the session in its pacts meanwhile, and lists the backups so that each keeps its rank.
Keeping only the paths was tried first, and still lost one of the two. The old paths go at the first check with the new credentials, since browsers restart on new sockets. A backup of 0.7.0 makes a new hold, as before.

**Test.** That schedule.
