# Retention changes a replay's entries where a track once paused

State: fixed

Found by: a model tester of recordings, HLS and the gateway (reel-3)

**How it shows.** When the start of a pause of over 10 s expires, fillers take the numbers of deleted segments. hls.js reports `media sequence mismatch`. That was fatal after a layer's pause, and not after the audio's.

**Cause.** The segment in which a track stops is written when the track returns, and retention goes by the time of writing. So it outlives its neighbours, and the other renditions were filled from its start.

**The fix.** Where a replay begins was worked out afresh from what was left of all renditions. A sweep now stores it in each playlist, after checking that the rest is listed just as before.
That alone failed 5 of 60 random cases, in which all tracks paused at once. So the last seconds of a take leave the replay as soon as one rendition has nothing more to list there.

A take can also go on for long without any video. When its last picture expired, it looked like one that never had any, and stills took the numbers of its gaps. A sweep now notes that only the gaps are left. A take for which no picture is left at all lists no video.

**What was tried.** Leaving a layer's late segment out of the calculation mended only pauses of a layer.

**The cost.** A replay can begin up to 10 s later than the files on disk. `export` has them all.

**Tests.** `TestRetentionChangesNoEntryWhicheverTracksPause`, `TestRetentionChangesNoEntryWhereTheAudioHasPaused` and `TestRetentionKeepsTheEntryAtWhichALayerReturnedOutOfStep`. `TestRetentionChangesNoEntryWhereATakeEndsLongAfterItsVideo` and `TestRetentionChangesNoEntryWhereTheLastTakeHasNoVideo`.

**Review.** A model reviewer who did not write the change read the changed tests. `TestRetentionChangesNoEntryWhereATakeEndsLongAfterItsVideo` lost only its mark as an expected failure.
