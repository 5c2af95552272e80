# Viewers entered a publication at a keyframe without the owed messages

Ids: trace-6 of 872eb005

State: fixed

Found by: a model tester of the core

**How it showed.** Three posts got 204 as the primary crashed, and every viewer got only the last. That happened in 8 takeovers of 8 with a third origin 110 ms away.

**Cause.** Only the standby's first keyframe on air repeated those messages. It was at once asked for another, and edges began at that one.

**Fix.** Every keyframe for 5 s after one that may begin a publication repeats the same messages.

**Cost.** Those keyframes are larger by up to 10 s of messages.

**Test.** `TestEveryKeyframeAtWhichViewersMayEnterHasTheOwedMessages`.
