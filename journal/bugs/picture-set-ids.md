# An encoder that gave each PPS a new id went dark

Ids: media-16

State: fixed

Found by: a model tester (media)

**How it showed.** After 165 keyframes, nothing for the next 89.

**Cause.** Every PPS ever seen led each keyframe, and they had to fit one payload.

**Fix.** A keyframe is led by the sets that it names, and by as many others as fit. A delta that names one that was left out brings it along.

**Cost.** None.

**Test.** `TestAnEncoderMayUseEveryPictureSetID` in `internal/media/codec/h264`.
