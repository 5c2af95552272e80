# A takeover on the default trail freezes video for over 3 s

Ids: row 3 of the review of the checks of f187c207

State: open

Found by: a model reviewer, on the checks

**How it shows.** Two encoders state no `trail=`, ignore requests, and have a keyframe every 2 s. When the first or its origin fails, the video freezes for over 3 s in 9 seeds of 20. The tests' senders stated `trail=0`, so none of them showed it.

**Cause.** The standby may be showing pictures that viewers have seen, so the takeover skips 2.5 s and then waits for a keyframe ([trail.md](../trail.md)). No fix was tried: a shorter default repeats pictures of any encoder that is later than it.

**Test.** `TestKnownIssues/a-takeover-skips-the-default-trail` is expected to fail. So is the scenario `faults/standby-default-trail`, whose one run broke P6 144 times, with gaps of up to 4.6 s. The schedules `default-trail-*` must pass, and only `default-trail-takeover` allows for the trail.

**A drain pays it too.** Since [a second encoder is no longer taken for a restart](second-encoder-taken-for-a-restart.md), a lone sender that publishes again without `resume=` also skips its trail. In the audit, the drain of an origin froze video for 0.66 s at f187c207, and now does for 3.1 to 3.7 s.
That breaks P6, in 21 runs of 21. `TestKnownIssues/a-drain-skips-the-default-trail` is expected to fail.
