# A stream in VP8 and AV1 has no HLS

Ids: decoders-4 of 202fe6f4
State: open
Found by: a model tester, who judged the clients by real decoders

**How it shows.** Its index gets 422, although the same AV1 alone is served. A timed message for it gets 422 too.

**Cause.** A packager fetches only a stream's first ladder, and VP8 comes before AV1. Every node relies on that order, so changing it takes a new version of the protocol.

**What was done.** The refusal had said that the sender's video is VP8. It now names both codecs, and the remedy.

**Test.** `TestAStreamInVP8AndAV1IsToldWhyItHasNoHLS`, and `TestAPackagerGetsTheAV1OfAStreamInVP8AndAV1`, which is expected to fail.
