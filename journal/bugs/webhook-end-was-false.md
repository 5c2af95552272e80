# An end had a false reason or time, or came while the audio played

State: fixed

Found by: model testers of the operator's state, of clients' records and of crowds (state-10, state-20, history-7, crowd-5), and the schedule `webhooks-at-random`

**How it shows.** A crash was `stopped` if the sender had earlier left a paused origin. So was a sender that gave up on a paused origin, and came back. Goodbyes beyond 2,048 in two minutes were `sender-lost`. A stream whose video stopped was ended while its audio played. An end was dated 3 s after the last frame, and over 5 s if the origin then stood still.

**Cause.** An origin's report did not say what had happened to a session. A goodbye had only a stream and a time, and a full list refused new ones. Being on air went by the video alone, and the time by when the report was read.

**The fix.** A goodbye names its session, and counts only from that session's origin, unless that has just stood still for over a second. A full list forgets its oldest. A sender is on air while it holds the stream and its video or its audio arrives, and the report says how long ago that last did.

**Cost.** A sender that does stop during such a pause is `sender-lost`, since the origin cannot tell the two goodbyes apart.

**Tests.** `TestAnEarlierSessionsLateGoodbyeIsNotTheReasonForAnEnd`, `TestTheOldestSignOffMakesRoomForANewOne`, `TestAStreamWhoseAudioGoesOnHasNotEnded`, and the schedule `webhooks-at-random`.
