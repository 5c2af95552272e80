# A short outage ended the session of an encoder that seldom sends its sets

Ids: frames-2

State: fixed

Found by: a model tester (the fixes to senders' frames)

**How it showed.** GStreamer with `config-interval=30` lost 300 ms in the middle of a group, and never gave a frame again.

**Cause.** The loss was not repaired ([budget-blind-to-room.md](budget-blind-to-room.md)). And x264's `frame_num` has four bits, so any 16 lost packets looked like a lost keyframe.

**Fix.** `h264/losses.go` compares `frame_num` with what the timestamps predict. If they agree, no keyframe was lost, unless the numbers went round in the gap. Then the next keyframe decides: it must come within the longest period seen.

**Cost.** Such an encoder still loses its session if an unrepaired loss holds a keyframe's start, or if the numbers go round in one before a period is known, or if its frame rate is unsteady. Nothing shows whether the sets changed there.
An extra keyframe with new sets that is lost whole, just where `frame_num` would have gone round, and that leaves the period as it was, is not noticed.

**Test.** `TestAnOutageCastsDoubtOnTheParameterSetsOnlyIfItHeldAKeyframe` in `internal/origin`.
