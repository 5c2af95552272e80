# Keyframes went out with the parameter sets of another size

Ids: field-11

State: fixed

Found by: a model tester (field)

**How it showed.** A sender with sets only where they change lost one packet of the keyframe at a change of size. 247 of 368 frames then had the old sets.

**Cause.** Sets were kept only with a picture that was accepted, and part of a frame was never shown to the codec. Nothing noted that a loss might have held sets.

**Fix.** The assembler shows all that it drops, and how many packets were missing before it. `h264/losses.go` keeps the sets from those pieces. If a gap lies just before a keyframe,
or `frame_num` says that it may have held one, keyframes are refused until sets come again. If none come, the session ends ([no-frames.md](no-frames.md)).
A PPS that changes within a group and is itself lost leaves no sign, and is not caught.

**Tries that failed.** Keeping every SPS let one bad packet spoil all later keyframes; now one that stands alone before a delta is left out. Believing the first slice header after a gap let one bad packet
cast doubt; now it takes two.

**Cost.** A sender that does not repeat its sets loses its session after some losses that held none. Later fixes made that rarer ([outage-doubts-parameter-sets.md](outage-doubts-parameter-sets.md),
[corrupt-sps-kept.md](corrupt-sps-kept.md)). Senders that repeat their sets, or have them only in the SDP, pay nothing.

**Test.** `TestKeyframesNeverGoOutWithTheParameterSetsOfAnotherSize` and the seeds of `FuzzOneBadPacket`, in `internal/origin`.
