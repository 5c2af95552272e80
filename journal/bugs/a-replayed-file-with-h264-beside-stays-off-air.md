# A file that a gateway adds H.264 to stays off the air when it is sent again

Ids: limits-4 of 166ec60f
State: fixed
Found by: a model tester of recent fixes

**How it shows.** An encoder sends a file in HEVC, or in AV1 with 10 bits, and is restarted with the same file. The stream has no video or audio for at least the first run's length. With `--trail 0` it is back in 0.4 s.
0.8.0 has this for HEVC. It is new for AV1, since a gateway now [adds H.264 to that](ten-bits-go-to-eight-bit-decoders.md).

**Cause.** A replayed file was told only by `Sampler.Opening`, which is taken from the first track. That is the conversion, whose bytes differ from run to run, while the untouched track matches. So the restart was measured as a connection that trails by the whole first run.

**Fix.** A sender is also a replay if its first keyframe on any layer is one with which the sender on air opened. No message changes, since an origin has those samples already. The case then had video 3.8 s after the restart, as other content does. That costs nothing.

**Test.** `TestAReplayIsKnownByAnyLayerThatOpensAlike` has the comparison. Only the tester's case, on real processes, has the whole path.
