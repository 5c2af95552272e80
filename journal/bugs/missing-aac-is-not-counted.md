# A recording lacks AAC without a warning

Ids: shelf-12, of 7c3d1276
State: fixed
Found by: a model tester of the operator's tools

**How it showed.** The packager's ffmpeg could not be started again, and 6 s of 46 s had AAC. No counter rose, and `export --audio aac` said nothing.

**Cause.** Only a full queue before the encoder counted, and `export` asked only whether there was any AAC.

**Fix.** Once an encoder has taken 10 s of audio without any output, each further packet counts as lost. Shorter holes are not counted, since a slow ffmpeg looks the same at first. `export` reports missing AAC from one second on, as part of its result. At first it did so on standard error, which made the test of a killed packager fail now and then: a few restarts cost that much AAC.

**Cost.** An ffmpeg that is over 10 s late raises the alert even if it then catches up.

**Tests.** `TestAudioOfWhichFFmpegMakesNoAACCountsAsLost` and `TestARecordingKnowsHowMuchOfItsAudioHasNoAAC`.

**What is left** (close-5, of 7ea1b3e9, by a model tester of fixes). A hole of up to 4 s, as when ffmpeg hangs and is replaced, is stored as silence, so `export` does not report it. Four hangs gave 10 s of silence in 31. No fix was tried, and no test shows it.

## Fixed in 0.8.0

The above describes 0.7.1. The packager keeps the positions of the Opus packets that ffmpeg has not answered. Those that its output skips count as lost, and are stored as a hole. A sender's own pause has no packets, and so no hole. See [the decision](../recording-takes.md). It is shown by `TestAACThatAnEncoderSkipsIsAHoleOnlyWhereTheSenderHadAudio`.
