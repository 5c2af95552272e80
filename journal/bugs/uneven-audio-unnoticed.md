# Nothing warned of uneven audio timestamps

State: fixed

**How it showed.** Chromium [concealed 38% of a feed's audio](feed-audio-and-lost-sessions.md), while `status` called the sender healthy.

**Fix.** The origin compares each step with the length of the Opus packet before it, and warns `uneven-audio` after five wrong steps with under 2 s between each. Gaps of whole frames, as from loss or unsent silence, are not wrong.

The Go client had the same fault if its caller gave the wall clock's time, or none. It now counts samples while that time is within half a packet of the count.

**Tests.** `TestUnevenAudioTimestampsAreWarnedOf` in `internal/origin`; `TestAudioIsStampedByItsSamplesUnlessItsTimeIsFarOff` in `client/publish`.
