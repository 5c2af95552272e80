# The Go client can take a repair for a frame of another codec

Ids: none
State: fixed
Found by: a model tester, from reading the client

**How it would show.** A stream changes codec, a keyframe of one packet is lost, and its copy comes before any other packet of the new codec. The program gets those bytes as a frame of the old one. A scripted edge shows that, and no real run has.

**Cause.** Repairs and late packets went to the assembler of the latest codec, whatever their payload type.

**Fix.** Those of another codec are dropped.

**Cost.** The viewer may then ask for a keyframe.

**Test.** `TestARepairInAnotherCodecIsNoFrameOfThisOne`.
