# An edge most of whose sessions were hidden never found its path full

Ids: brink-5

State: fixed

Found by: a model tester of the WebRTC path's limits

**How it showed.** An edge with the default settings had 20 viewers, and 140 sessions that had paused a video without sound. A hundred more came, to a path that carried 70.
Nobody was refused, and the oldest viewers were frozen 96% of the time for as long as the crowd stayed.

**Cause.** A limit needs the votes of over half of the viewers, and every connected session was a voter. One that is sent nothing can never be troubled.

**Fix.** A session that has been sent no media for 2 s abstains, unless it has lately met trouble, which may be why it is sent nothing. It counts neither in a vote, nor for the quorum of 50, nor as the audience whose growth an unmeasured edge bounds.

That alone would have ended the watchers' sessions at the first limit, since hidden players keep the room of their lowest layer, and that was twice the path.
So `trimHidden` takes that room away as far as the path does not have it. What a hidden session's heartbeats take stays: 111 of them took 8% of a small path, and without that the watchers skipped for good in 2 seeds of 4.

**Cost.** While hidden players keep more room than the path has, the edge refuses newcomers and sends only the lowest layers, even if the path is half idle.

**Tests.** The schedule `full-beside-hidden-players`, and `TestSessionsThatAreSentNothingHaveNoVote` in `edge/overload`.
