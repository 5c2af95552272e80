# Retention changes a replay's entries where a track once paused

State: partly fixed

Found by: a model tester of recordings, HLS and the gateway (reel-3)

**How it shows.** When the start of a pause of over 10 s expires, fillers take the numbers of deleted segments. hls.js reports `media sequence mismatch`. That was fatal after a layer's pause, and not after the audio's.

**Cause.** The segment in which a track stops is written when the track returns, and retention goes by the time of writing. So it outlives its neighbours, and the other renditions were filled from its start.

**The fix.** A layer's late segment, which no replay lists, no longer counts for where filling begins.

**What is open.** The audio's segment is listed, so it still does. Ageing it by the end of its frames was not tried: after a pause of the whole sender, that would leave a take with a picture and no audio.

One entry of a paused layer can also change. If it returned a little after its stand-in's segment ended, its first picture is shown early, under a `cut-` name. It loses that name when the stand-in leaves the list. In the one run with hls.js, the error was not fatal, and the longest freeze was 0.3 s.

**Tests.** `TestRetentionChangesNoEntryWhereALayerHasPaused`. `TestRetentionChangesNoEntryWhereTheAudioHasPaused` and `TestRetentionKeepsTheEntryAtWhichALayerReturnedOutOfStep` are expected to fail.
