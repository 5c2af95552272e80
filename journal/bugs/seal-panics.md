# A packet that was too large to seal would end the process

Ids: K39

State: fixed

Found by: vector-sealing.md

**How it showed.** Not on a node: the codecs and the links' parser hold payloads to `media.MaxPayload`. An endpoint whose handler echoes packets panicked at one of 1,500 bytes.

**Cause.** `gcm.Key.Seal` panics over `MaxSize`, and `WriteRTP` did not check.

**Fix.** `WriteRTP` ends that session, as for any packet that cannot be sealed.

**Cost.** One comparison for each train.

**Test.** `TestAnEchoThatIsTooLargeToSealEndsOnlyItsSession` in `internal/rtc/transport`.
