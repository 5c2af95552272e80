# A standby's trail is never assumed

## The problem

A standby that stated no `trail=` was taken to be at most 2.5 s late ([trail.md](trail.md)). One that was 8 s late took a viewer from picture 626 back to 480, and `status` had warned only of a freeze.
No origin can measure two encodings against each other, since they share no bytes.

## The rule

The origin accepts such a standby, and compares its keyframes with those on air (`trail.Likeness`).

| What the comparison shows | The standby |
|---|---|
| The sender on air has had one of its recent keyframes | Is measured, as before |
| It has had none of them | Is in doubt. A takeover by it skips 30 s, and `status` warns |
| It has had none for 10 s, and is still delivering | Is closed with `needs-trail` |
| Nothing, since the two were never connected together | Skips the default, as before |

A sender without `priority` replaces another and does not stand by, so it keeps the default. A primary that comes back does stand by, and may be the later of the two, so it needs a trail too.
That will surprise an operator who states only the standby's. So `status` says it beforehand, and such a primary [is not closed](bugs/returning-primary-is-closed.md).

## The standby that connects in a loop

A stock encoder's loop brings it back after each closing, perhaps at another origin and just after the primary has died. It is then the only live sender, which is never refused, and nothing is on air to compare it with.
So the closing origin puts the standby's priority into its claims for 0.5 s first. Children pass that on to every origin, which remembers it for two minutes. A new session of that priority begins in doubt.
The priority is all that two runs of ffmpeg have in common.

| What a sender in doubt skips | |
|---|---|
| The default | Repeats pictures. This was the bug |
| Everything: it never goes on air | Refuses the only live sender in all but name |
| 10 minutes, the longest trail that can be stated | Is as bad for an event. It would also hit a primary that restarts with the same priority |
| The age of the stream | Proves nothing. A copy that is later than that shows the same pictures afterwards |
| **30 s** | Covers an SRT buffer or a hop over HLS. A source that is later still repeats the excess |

A sender in doubt makes no bid while it waits. Its bid would keep a restarted primary of a lower priority, or a second standby, off the air for those 30 s.

## Choices in the comparison

- **Only keyframes count,** or audio for a sender that has no video. Two gateways convert one feed's AAC to different Opus, while their video is the same.
- **The meter's own agreement was not used.** It ignores a still picture, so a slate before the event would have closed a second connection of the same encoder. It also gives up on a connection that leads by over 5 s.
- **After a match, it takes two misses in a row.** A connection can lose a keyframe. Two encoders that agreed on a black picture are closed once the programme begins.
- **A replay of the same file counts as another encoder** if it began over 5 s later. It cannot be told from a delayed copy, and used to be shown on the default.
- **A connection that trails by more than its origin's 10 to 20 s of samples is closed once.** Origins then keep samples for ten minutes, and its next session is measured.
- **The next offer is refused once,** while the other sender lives, since WHIP has no other way to give a reason. Refusing every offer would lock out a standby whose operator has moved it to the primary's encoder.

## Results

Real processes, with two ffmpegs on clips whose pictures are numbered. No picture came twice in any run.

| The standby is late by | The primary dies | The standby |
|---|---|---|
| 8 s | 12 s after it connected | Had been closed |
| 12 s | After 5 s | Was still held back when the run ended |
| 4 s | After 1 s | Likewise |
| 8 s, with `trail=9s` | After 12 s | Took over |
| 8 s | 1 s before it connected again, at the other origin | Took over after 30.9 s |
| 8 s | 0.5 s after it connected again. Its offer before that had got the 409 | Took over after 31.4 s |

## Layers and audio

Both had the same cause, were known only from reading, and failed the first test that was written for them.

- A layer with nothing to tie it to the others was taken to be at most the default trail late. One that was 4 s late passed for later than a picture that had been shown. If no trail is stated, it may now be as late as it began, up to 30 s. A layer that is late and begins together with the others leaves no sign, and still needs `trail=`.
- [Audio came twice](bugs/late-video-repeats-across-a-cut.md) after a sender whose video was later than its audio.

## Tests

`treesim/unstated_test.go`, `TestStatusSaysWhatATakeoverWillCostAndWhichStandbysWereClosed` and `TestALateLayerThatLeavesNoClueCannotStepBack`.
Tests in which two encoders stood by for each other on the default now state `trail=2500ms`, and keep their limits.

**Review.** A model reviewer who did not write the change accepted those tests in `treesim`, `stockStandbyTakesOver`, `e2e/encoders`, the runbook and `faults/standby-default-trail`. Each states exactly the old default, and keeps its limits, faults and seeds.
The node's test of `status` expects the new figure, and checks more than before. But no test was left with random faults between two encoders that state nothing, so `TestRandomFaultsOfTwoEncodersThatStateNoTrail` was added.
The reviewer also found [a false closing](bugs/same-encoder-closed-after-a-cut.md) and [a false proof](bugs/track-id-is-no-proof.md).

With real processes, a closed ffmpeg sent on for 30 s before it exited, and a closed gateway ended its feed at once with the remedy. Without a loop around the encoder, the stream then has no standby.
A GStreamer that was started again 7 s after the primary's death was on air 30.5 s after that death.

Children of 1483a7da do not pass a closing on. While an origin has no other, a standby that connects again just after the primary's death gets the default, as it did in that release. One that was 7 s late went back by 104 pictures.
