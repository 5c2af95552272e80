# A session with an idle track does not survive a fourth takeover

State: partly fixed

Found by: the design of [returning sessions](../returning-sessions.md), a model tester (history-19 of f187c207), and the test `edges-fail-in-pairs`

**How it showed.** A muted stock viewer went dark at the fourth death of its edge. So did one that was not muted, if the fourth death came soon after the third.

**Cause.** Each takeover from a failed edge skips packet indexes, and a receiver can follow only three such jumps without a packet in between. So after a third takeover, a session had no backup until every SSRC had carried packets.
A track that is muted or has no sender carries none. Any other session needed a keyframe and up to 2 s more, however long ago its first two takeovers were.

**Fix.** An edge puts an idle track to rest, and tells the backups. It uses no index of that track until they have confirmed that it is awake again, so a takeover need not make it jump. The send path still has one lease for the whole session.
That, and the packets for the other SSRCs, now follow the second takeover, while the session is still covered.

**A try that fell short.** At first the transport-wide numbers still jumped when every track rested. After six takeovers the viewer took them for old ones, and its feedback stopped. They now rest too.

**Cost.** When a track wakes, its session waits for one round trip to the backups. Each stream has four extra packets after every second takeover, where it was every third.

**Four faults of the fix,** found by model testers, are mended.

| Find | What went wrong | Now | Test |
|---|---|---|---|
| redo-1 | The RTX of a video that had rested still owed two jumps, so after two more no repair could be decrypted | Waking brings the count of jumps back | `migrate-after-a-rest` |
| redo-2 | An edge of 0.7.0 made resting tracks jump, while the session counted as covered | No track is put to rest within 10 minutes of a call from such an edge. The old limit of three then holds, and the session counts as uncovered | `TestNoTrackRestsBesideAnEdgeThatWouldMakeItJump` |
| redo-3 | Sound waited for a resting video to find its place on the timeline, which it never did | A resting video is placed too | `migrate-with-sound-alone` |
| final-2 | Sound that woke too briefly to carry a packet had its jumps forgotten, and was lost after two more | It gets the count back too | `migrate-after-a-brief-unmute` |

**The limit that remains.** A session is uncovered for a moment if its second and third takeovers follow each other before its video has played for a second. `TestKnownIssues/four-crashes-without-a-picture` shows it.

**Tests.** `a-fourth-crash-with-an-idle-line`, `migrate-while-muted`, `migrate-without-a-sender` and `migrate-a-fourth-time-soon` in `internal/sim` each failed 20 of 20 seeds without the fix, and pass 60 with it.
`edges-fail-in-pairs` lost no session in 120 seeds.

**Review.** A model reviewer who did not write the change read the changed schedules. Both expected failures became checks that must pass, with the same faults and limits. The check of repairs in `migrateCrashesInTurn` only moved into a helper.

**A track that twice woke** and lost its edge before it had carried a packet could no longer be decrypted, in 14 seeds of 20. Jumps were counted for the session, and every waking track was taken to have had two.
Each track now has its own count, which it keeps through a rest. The count travels in the same state as the news of its waking; the session's count travels apart, and could come later.
A backup that would make a track jump a fourth time ends the session with a goodbye instead, so that its player can ask again.

That alone ended the session in the same 14 seeds. So audio that is short of jumps now goes to rest in the same change that mutes it, and no backup makes it jump in vain.
`a-track-twice-wakes-as-its-edge-dies` then keeps its session and its audio. `a-track-runs-out-of-jumps` and `TestATracksJumpsAreCountedThroughItsRests` cover the ending and the count.
An edge of 0.7.1 drops the counts, so a session that passes through one is taken to have two for each resting track, as before.

Not tried: a padding packet on every idle SSRC after each takeover. It would make resting needless, but each kind of player must first be shown to take padding on an audio track.

The guard for edges of 0.7.0 (redo-2) and its test have been deleted, since that release shares no fleet with this one.

**Review.** A model reviewer who did not write the change agrees that `TestNoTrackRestsBesideAnEdgeThatWouldMakeItJump` tested only the deleted guard.
`a-track-twice-wakes-as-its-edge-dies` had failed one seed in 200 with EOF on a PATCH, whose connection had been idle for about as long as a door keeps one. Its client now closes idle connections first, as the Go client does, and 200 seeds pass.
