# ffmpeg stalled at a duplicate of our last flight, or exited when its only check was lost

Ids: K15; N45 of f187c207

State: partly fixed

Found by: last-flight.md

**How it showed.** Over a link that duplicates the last flight, ffmpeg 9.0 sent one packet for each that it received, and stayed `on-air` at 0 kbit/s. With `dtls_active` and its first packet lost, it exited after 5 s.

**Cause.** Once its handshake is done, a datagram that ffmpeg takes for DTLS makes its reads block. With `dtls_active` it never repeats its check, and a hello names no session.

**Fix.** During the handshake ffmpeg hands every datagram to OpenSSL. Afterwards it judges by the first record's header. So its last flight now follows an empty record of an unknown version:
OpenSSL discards that record and reads on, and ffmpeg ignores any copy. If no sign comes within 800 ms, the flight goes bare as before, for a stack that drops the whole datagram.

**Open, and a try that was undone.** With `dtls_active`, ffmpeg still cannot connect after a lost check, and may take over 30 s to exit. For a while a hello from an unknown address stood in for the check of the session that had waited longest. One ffmpeg then connected,
but two at once were given each other's sessions, and both failed at the certificate. It also had the node answer an address that had proved nothing. A handshake that belongs to no session until its certificate names one would serve, and was not built.

**Cost.** A build whose TLS library drops the datagram connects about a second later, and is not protected from a duplicate. Only OpenSSL's was run. A bare flight that is duplicated
still stalls ffmpeg, which now takes the loss of every earlier copy too.

**Tests.** `TestFFmpegPlaysOnAfterOurLastFlightCameTwice` and `TestEncodersConnectFromAfarAndThroughLoss` in `e2e/encoders`, with real ffmpeg in both roles.
`TestANetworksCopyOfOurLastFlightIsNoRecordToASender` and `TestASenderThatDropsADatagramForAnUnknownRecordStillConnects` in `internal/rtc/transport`. `TestFFmpegConnectsThoughItsOnlyCheckIsLost` in `e2e/encoders` is expected to fail.
