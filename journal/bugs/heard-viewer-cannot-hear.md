# An edge keeps a migrated viewer who is heard, but cannot hear it

State: fixed

Found by: the schedule `outlive-overlaps`

**How it showed.** A backup whose packets did not reach viewers won a session, and kept it for 8 s beside a healthy edge. The client had restarted ICE, and so sent its checks there.

**Cause.** Any packet from the viewer counted as proof that it had heard the edge.

**Fix.** A stock viewer that has sent no transport-cc feedback must answer the edge's own ICE checks (`viewer.needsChecks`).

**Cost.** About two checks a second for each such viewer, even if it is not silent.

**Test.** That schedule.
