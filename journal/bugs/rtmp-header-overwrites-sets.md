# RTMP's first parameter sets overwrote newer ones

Ids: gateway-12 of f187c207

State: fixed

Found by: a model tester (gateway)

**How it showed.** An encoder changed its SPS or PPS within the video. From the second keyframe after that, every picture was damaged: 360 of 600.

**Cause.** The gateway put the sequence header's sets before every keyframe.

**Fix.** A set at a keyframe replaces the one of its kind and id, in H.264 and HEVC. One within a group may be a stray, so it only ends the repeats of the old one.

**Cost.** If a ladder's ffmpeg restarts after a set has changed within a group, it lacks that set until the encoder repeats it.

**Tests.** `TestTheSequenceHeaderNeverOverwritesNewerSets`, for H.264 only.
