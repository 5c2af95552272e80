# A primary without a trail was closed as it came back

State: fixed

Found by: a model tester

**How it showed.** Two ffmpegs ran, and only the standby stated a trail, as a slate from `spillway publish` or the publish page always does. The primary was killed and started again, and was closed 10 s later.
The standby was then killed. The primary's ffmpeg had not noticed the closing, sent on for 30 s and exited, and the video never came back. At 1483a7da the primary took the stream back.

**Cause.** A higher priority that waits to displace the sender on air was treated as any standby.

| Rule | |
|---|---|
| Give it the default, since its standby has stated a trail | That trail says nothing of how late the primary is. One that is 8 s late would repeat 5.5 s |
| Let it displace the standby, skipping 30 s | A working stream would freeze for that long |
| **Keep it connected, with its warning** | It repeats nothing, and the stream keeps both senders |

**Fix.** Only a sender that does not outrank the one on air is closed or refused. In the same run the primary now took over 32 s after the standby's death, and no picture came twice.
It still needs `trail=` to take the stream back from a working standby.

**Test.** `TestAPrimaryWithoutATrailStaysConnectedBehindItsStandby`, which passes 140 seeds.
