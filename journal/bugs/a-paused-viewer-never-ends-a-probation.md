# A viewer whose video is paused could never end a probation

State: fixed

Found by: a model tester, by reading

**Cause.** Only a report on the backup's own video ends its probation. A viewer who had paused the video still counted as a witness, so after its zone's loss it would have had 8,192 packets of audio and then nothing.

**Fix.** Such a viewer is no witness. `TestAViewerWhoseVideoIsPausedIsNoWitness` checks that.
