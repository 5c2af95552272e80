# Any sender's media could stand in for its Finished

Ids: K37

State: fixed

Found by: last-flight.md

**How it showed.** With a peer that has no extended master secret and whose Finished is lost, we took keys that did not depend on the transcript. It was shown on two DTLS ends in one process.

**Cause.** The step had not been checked against the standards. RFC 5764 (5.1) forbids SRTP processing before the handshake completes, so it is a departure. By RFC 7627 (3), the
session hash covers every message up to the ClientKeyExchange. With that extension an authentic packet shows that the holder of the offer's certificate saw the hellos, the SRTP profile and the key shares that we
did, which is what its Finished would show. Without it, that rested on the peer's checking our Finished.

**Fix.** The step is now only for ffmpeg, which cannot connect through that loss without it, and those handshakes require the extended master secret. All other senders must finish.
For ffmpeg it remains a departure from RFC 5764.

**Cost.** An ffmpeg whose TLS library lacks the extension cannot connect.

**Test.** `TestMediaStandsInOnlyWithTheExtendedMasterSecret` in `internal/rtc/transport`, and the lost third packet in `TestEncodersConnectFromAfarAndThroughLoss`.
