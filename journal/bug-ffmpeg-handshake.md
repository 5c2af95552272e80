# ffmpeg stalled at a duplicate of our last flight, or exited when its only check was lost

Ids: K15

State: fixed

Found by: last-flight.md

**How it showed.** Over a link that duplicates the last flight, ffmpeg 9.0 sent one packet for each that it received, and stayed `on-air` at 0 kbit/s. With `dtls_active` and its first packet lost, it exited after 5 s.

**Cause.** Once its handshake is done, a datagram that ffmpeg takes for DTLS makes its reads block. With `dtls_active` it never repeats its check, and a hello names no session.

**Fix.** During the handshake ffmpeg hands every datagram to OpenSSL. Afterwards it judges by the first record's header. So its last flight now follows an empty record of an unknown version:
OpenSSL discards that record and reads on, and ffmpeg ignores any copy. If no sign comes within 800 ms, the flight goes bare as before, for a stack that drops the whole datagram.

A hello from an unknown address now stands in for the check of a `dtls_active` ffmpeg that has had none for 0.9 s. Each session gives one such guess, and the certificate must still match its offer.

**Cost.** A build whose TLS library drops the datagram connects about a second later, and is not protected from a duplicate. Only OpenSSL's was run. A bare flight that is duplicated
still stalls ffmpeg, which now takes the loss of every earlier copy too. While such a session waits, a stranger's hello can use up its guess and be sent its flight; that session would have failed anyway.

**Tests.** `TestFFmpegPlaysOnAfterOurLastFlightCameTwice` and `TestEncodersConnectFromAfarAndThroughLoss` in `e2e/encoders`, with real ffmpeg in both roles.
`TestANetworksCopyOfOurLastFlightIsNoRecordToASender`, `TestASenderThatDropsADatagramForAnUnknownRecordStillConnects` and `TestAHelloStandsInOnlyForTheLostCheckOfASenderThatSendsOne` in `internal/rtc/transport`.
