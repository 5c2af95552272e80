# The Go client can take a repair for a frame of another codec

Ids: decoders-1 of 202fe6f4
State: fixed
Found by: a model tester, from reading the client, and then another with real viewers

**How it showed.** At 10% loss, `Next` returned 19 frames of AV1 as keyframes of VP8, in about 545 changes between the two. After the fix it returned none in 524.

**Cause.** Repairs and late packets went to the assembler of the latest codec, whatever their payload type.

**Fix.** Those of another codec are dropped.

**Cost.** The viewer may then ask for a keyframe.

**Test.** `TestARepairInAnotherCodecIsNoFrameOfThisOne`.
