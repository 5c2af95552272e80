# An origin closed a working ffmpeg after its NAT's address changed

Ids: field-2

State: fixed

Found by: a model tester (field)

**How it showed.** 30 s after the change the session ended in silence. Until then, NACKs went to the old address.

**Cause.** A session moved to another host only when that host answered a challenge, which ffmpeg never does. Packets from there were no sign of life.

**Fix.** A sender's session follows new, authentic media on a checked path, once the old path has been silent for 500 ms. Viewers are still challenged.

**Cost.** Whoever holds a publish token and can forge addresses can aim the origin's reports, ten small packets a second, at a third party for 30 s.

**Test.** `TestOnlyASenderIsFollowedToAHostThatAnswersNoChallenge` in `internal/rtc/transport`.
