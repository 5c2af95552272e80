# One message or one track ended a whole feed

State: fixed

Found by: a model tester of the gateway, and one that followed up leads (gateway-10, gateway-11, leads-17)

**How it shows.** A feed was ended by the empty sequence header of ffmpeg's `-f tee`, by a commentary in 5.1 Opus or E-AC-3, or by one Opus packet of over 1,153 bytes.

**Cause.** Each was returned as an error of the feed.

**The fix.** A video message without a payload is skipped. An RTMP audio track that cannot be taken is listed under a codec that the pipeline refuses, which for a commentary ends only that. A large Opus packet is split into its frames, and a single frame that is too large is dropped.

**Cost.** A track whose very first Opus frame is too large still refuses the feed, so that the encoder's user sees why.

**Tests.** `TestAnEmptySequenceHeaderIsSkipped`, `TestACommentaryThatCannotBeTakenIsListedAndEndsNothing` and `TestALargeOpusPacketEndsNothing`.
