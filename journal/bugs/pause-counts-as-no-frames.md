# An origin that woke from a long pause closed a healthy sender

State: fixed

Found by: a model tester

**How it showed.** An origin was stopped for 13 s. As it woke it closed an ffmpeg with "packets have come for 10 s, and no frame of them". ffmpeg takes 30 s to notice that, and does not connect again by itself.

**Cause.** The time without a frame ran on through the pause. It took only part of a picture to come before the first tick. 1483a7da has the same code.

**Fix.** A pause that discards the backlog starts that time again.

**Test.** `TestALongPauseDoesNotCountAsATimeWithoutFrames`.
