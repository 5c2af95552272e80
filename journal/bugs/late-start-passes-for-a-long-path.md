# An encoder that started late passed for a distant one

State: fixed

Found by: the lab (`faults/standby`)

**How it showed.** Before a planned takeover, the standby's frames were held back by 0.72 s where 0.36 s would do. Its own path took 0.3 s, so viewers were 1.00 to 1.01 s behind live, which broke P6 in 4 of 4 runs.
The first release had the same fault, and was 1.07 s behind. That was one unbroken span after a gap, which the judge takes for catching up. Once the origin added less delay, the lateness crossed 1 s again and again.

**Wrong guess.** The takeover followed a pause of the primary, and a later one after a restart was right. So the timeline's handling of pauses was suspected. The pause played no part.

**Cause.** The origin took a fifth of the time from the offer to the first media packet for the path's delay, and kept that for the whole session.
This encoder opens its connections in turn before it sends on any. The standby's slow handshake thus counted as the primary's path. A restart opens only one connection.

**Fix.** The bound rests only on exchanges that a sender answers at once (`origin/trip.go`). It is a quarter of the time to the end of the handshake, or the round trip of one ICE check if that is less.
The check corrects for a handshake that lost a packet, which would add 0.25 s. A delay inside the encoder is the trail's job.
A sender that answers no checks, as ffmpeg, still keeps the larger bound after such a loss. That costs time, and repeats nothing.

**Tests.** `TestOnlyASendersPathAgesItsFrames`, seen to fail without either half of the fix. In `faults/standby` both takeovers now hold frames for 0.37 s, and viewers are at most 0.67 s behind.
