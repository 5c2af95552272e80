# A recording that was copied slowly into a spool never reached the bucket

Ids: keeper-1 and keeper-2

State: fixed

Found by: a model tester, on real processes

**How it showed.** The manual has a stranded spool copied into the new one. If a round of uploads fell inside that copy, the bucket lacked up to 722 of 903 pictures, and the drain succeeded. Apart from that, a packager that restarted within an hour of a recording's deletion from the bucket put its journals back, with holes for all of it.

**Cause.** A journal was settled once, with holes for the files that were not there yet, and nothing looked at the folder again. A half-copied file was set aside as damaged. Only a run's memory knew that a journal had been sent.

**Fix.** Each round lists the folder. A file that has lain there for a round, and that a settled journal names, is sent, also if it has become whole since it was set aside. The announcement and a drain wait for that, and the recording is announced again. Only a file that has been sent is removed. A journal that is older than the folder's announcement counts as sent.

The test then showed two holes that stayed listed in a whole recording, which an earlier tester had noted too: an end in doubt, and the few milliseconds between the renditions' last frames. Both now give way to the word of a packager that saw the take end.

**Cost.** One listing of a small local folder for each stream and round.

**Limits.** A hole of a single frame, or of the AAC, stays listed when a copy fills it. A segment does not show whether it has such a frame, or silence in place of the AAC.

**Tests.** `TestASpoolThatIsCopiedInSlowlyReachesTheStoreWhole`, which failed 7 of 8 seeds before and passed 300 after, and `TestARecordingThatWasDeletedFromTheStoreStaysSoAtARestart`.
