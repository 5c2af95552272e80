# A hand-over just after a change of sender repeats an audio frame

State: fixed

Found by: a review of the migration code

**How it showed.** If a session was handed over when it had had the new sender's audio but none of its video, the backup could send the last audio frame again under a new sequence number. It did so at 7 of 15 tested positions of that frame.

**Cause.** The backup then placed the audio like that of a viewer who has asked again, with no allowance for what a position loses in a 48 kHz timestamp. Such a viewer begins at the newest frame, so the loss does it no harm. A migrated session goes back to where it was placed.

**Fix.** A migrated session's audio goes on behind the last frame, with that allowance, whenever that frame is of the current publication.

**Test.** `TestAHandOverRepeatsNoAudioWhileTheLastVideoIsOfAnEarlierSender` in `internal/edge/cache`.
