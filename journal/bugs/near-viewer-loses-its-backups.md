# A rolling restart ends the sessions of a few very near viewers

State: fixed

On real processes with no delay, a rolling restart ended 3 of 40 stock sessions. A restarted edge stands by for a batch of sessions, and checks each viewer at once.
The first viewers answered before the batch was done, so that news left in the same reply as the holds' names. The owner read the news first, did not know the holds yet, and dropped it. It then never used those backups.

It now reads the holds first. The simulation could not show this, since its viewers are always some milliseconds away. `TestAnOwnerLearnsOfAViewerThatAnswersBeforeTheBackupHasReplied` does.
The news is still sent only once, so a call that fails at that moment would have the same effect.
