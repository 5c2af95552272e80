# Frames that an outage had held up were taken for live

Ids: owed-8, book-1, book-3, stamp-2, stamp-4

State: partly fixed

Found by: a model tester (the fixes still owed a test; the record against every promise)

**How it showed.** After a sender's uplink had been out for over 2 s, and its session had survived:

- a viewer who changed layers saw up to 4.5 s of pictures again;
- the lowest layer ran seconds ahead of the rest, so movers were dark for 9 s and the sound was 7 s out of step;
- a primary that came back during a split ran 7 s ahead, and at the heal the other side's viewers saw up to a group twice.

**Cause.** The first frame after such an outage is from its start: it was queued, or is a repair. It has the next timestamp, just as if the sender's clock had stopped, and the timeline
moved every layer on by the silence at once. A layer that then caught up frame by frame kept that shift, and ran ahead of real time. One that leapt to live lost it. The old frames were also dated as new,
so a publication could begin on one, with a `lead` that was too small by the outage.

**Fix.** A timeline that is behind can be moved on at any time, and one that is ahead cannot be taken back. So frames after a silence count as late until the clock is shown to have stopped (`timeline/lull.go`):

| Evidence | Verdict |
|---|---|
| The lateness falls to 2 s or less, on any layer | The frames were held up. Nothing moves |
| It falls, grows by a second, or the sender's reports come over a second late by its own wall clock | None yet |
| It stays as it is for 1.5 s of the sender's clock | The clock stopped. All layers move on, from one picture |
| Reports or other frames came on time throughout, and the sender has paused like this before, or it is sound beside a live picture | The same, at once |

Sound follows the same rule, in place of its own. A frame that was held up is dated by its true age, which was capped at 2.5 s. One that is older than that begins no publication.
On air it is still passed on, with its true timestamp: it carries on the picture that viewers have, and a whole chain is their quickest way back to live. `floorFor` is unchanged, since its sum is right once the ages are.

The new random test also found that, at 50 pictures a second or more, a layer with no recent picture in common with the lead could be put on the lead's next one. That is no longer taken for a match.

**Tries that failed.** Counting 1.5 s of timestamps alone as a steady run: a second outage supplied them in one step. Letting the quickest transit be forgotten meanwhile: after two outages in a row, live frames looked early.
Taking any lateness over 2.5 s for staleness was dropped on paper: an encoder that is slower than real time would never go on air.

**The leap in mid-flow (stamp-2).** At first the frames in doubt went out at once, stamped late, and the leap followed 1.5 s later. Chromium had by then taken the late frames for its baseline, and stood still for 3 to 4 s.
Every stall of stock ffmpeg went that way, since it sends no reports while it is stalled. Now those frames wait for the verdict, so the leap lies in the silence.
The wait alone was not enough: ffmpeg hurries by 5% after a stall, which with its bunching passed for catching up in 3 runs of 9, and put the verdict off beyond the wait. A run is now measured against the quickest frame of its first 250 ms, not its first frame.
The wait ends early once the frames have caught up by 0.5 s or a report shows a queue, and after 2 s in any case. A frame that has waited is dated by its own age.
Dropped on paper: moving a sender of one layer on at once, which brings owed-8 back; and leaving the leap out, which keeps the publication behind real time for good.

**Cost.** When a sender's clock really stops for over 2 s, picture and sound return 1.5 s after it does, with those 1.5 s in a burst. A backlog after an outage waits until it has caught up by 0.5 s, or 2 s at most.
A sender whose pictures are still over 2.5 s old from an outage cannot go on air while it is catching up.

**What remains.** A backlog that shrinks by less than 8% of real time passes for a stopped clock, if it is inside the encoder or the sender makes no reports. One that lasts for over 15 s does too, but keeps its age (slower-path-forgotten.md). The tracks then move on together, and run ahead as it shrinks. That no longer repeats a picture, since the sender counts as late by the skipped time ([trail.md](../trail.md); `TestFramesOfABacklogThatDrainsSlowlyKeepTheirAge`).
A clock that stopped still leaps in mid-flow if the sender then catches up by over 0.5 s but stays over 2 s late, or is not steady within 2 s.

**Tests.** `TestFramesThatWereHeldUpKeepTheirPlaces` and `TestAQueueThatDrainsSlowlyIsKnownByTheReports` in `origin/timeline`, and `TestAStaleFrameIsDatedTrulyAndBeginsNoPublication` in `origin`, each seen to fail.
`TestAClockThatStoodStillIsMovedOnOnceItHasRunSteadily` and `TestPausesOnAClearPathAreSkippedAtOnce` hold the other history.
`TestAStoppedClockLeapsInTheSilenceAndNotAfterIt`, `TestAnEncoderThatHurriesALittleAfterAStallLeapsInTheSilence` and `TestAFrameThatHasWaitedKeepsItsOwnAge` were each seen to fail without their part of the wait, and `TestFramesAfterASilenceWaitNoLongerThanTheyMust` bounds it.

## A sender that was behind kept a healthy one off the air (stamp-4)

Its frames were withheld, but it still bid, and had the turn at asking for 12 s at a time. Viewers were dark for 10 to 15 s. It now makes no bid until 1.5 s after its last stale frame, and the longest wait was 1.7 s.
Letting it bid lowest did not do: it still took the turn from a sender on air. `TestASenderThatIsBehindMakesNoBid` in `tree` shows it.

## A sender that stayed behind was off the air for 30 s (N40)

Its frames counted as stale until the delay passed for its path. One that gains under 0.5 s in 4 s now counts as late at once: it displaces nobody, and can take a vacant stream with its frames' true ages.
`TestASenderThatStaysBehindCanSoonGoOnAir` in `origin` shows it.

## A clock that stops and then catches up in part (N41)

We tried holding all frames after a silence for up to 3 s, even if they catch up. The leap then lies in the silence, but every real backlog waits as well, and `TestFramesAfterASilenceWaitNoLongerThanTheyMust` fails.
The two look the same until the catching up stops, and an uplink's outage is the commoner fault. So that was undone.
`TestAnEncoderThatCatchesUpOnAPartOfAStallLeapsInTheSilence` in `origin/timeline` is expected to fail.
