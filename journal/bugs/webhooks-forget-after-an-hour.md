# Origins forgot an ended stream after an hour, and sent wrong webhooks

Ids: desk-2 and desk-3 of bee984ae

State: fixed

Found by: a model tester of the operator's tools

**How it showed.** A connected sender went on after over an hour of silence. Its first `stream.started` came again, with the same ID and timestamp, so the receiver kept the stream ended.
And an origin that was stopped while on air, and started over an hour after the stream had ended at another, sent a second end with an old timestamp.

**Cause.** The tracker deleted a history an hour after its end, whatever could still depend on it.

**Fix.** A stream with a connected sender is never forgotten. Other histories shrink to their last event after the hour, and are then limited by number, not by time.

**Cost.** Up to 512 such entries, of about 600 bytes each, are in a file that is written every 2 s while a stream is live. That is why the number is not larger.

**What remained in 0.7.1.** The second end still comes if over an hour has passed and 512 other streams have ended since. Its timestamp is old, so a receiver that follows the manual keeps the right state.
Any bounded memory has such a case. Sending no old ends would lose those of a fleet's only origin.

**Tests.** `TestASenderThatWasSilentForLongStartsAgain` and `TestAnOriginThatReturnsMuchLaterEndsNoStreamAgain` in `webhook`. `TestAnOriginThatReturnsAfterManyStreamsEndsNoStreamAgain` was expected to fail.

**The rest, fixed in 0.8.0.** The memory stays bounded, but origins also keep and pass on one time: that of the newest end which they have forgotten. An origin that learns of a later such time than its own drops the histories between the two that have nothing to send, and the others do not take those from it. An only origin learns no such time, so it loses no end. The test passes as it stood. `TestAnEndThatHasWaitedBeyondWhatIsRememberedIsStillSent` guards the other direction.
