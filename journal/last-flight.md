# The last flight of an encoder's handshake

**Problem.** Over a round trip of 150 ms or more, or with its third packet lost, ffmpeg 9 sent 22 frames and then a packet every 5 s, for good.
Both come down to one event: a DTLS record reaches ffmpeg after its handshake is done. From then on it seems to send one packet for each that it receives, and our reports come every 5 s.
We repeat a flight after 150 ms, so that a viewer's lost packet costs little; a stack with the usual second hardly ever does this to it.

| Option | Verdict |
|---|---|
| A flight interval of 1 s for senders | Not built. ffmpeg misses the first hello, which would cost every start a second, and a lost Finished of ffmpeg's would still end in a late copy |
| Keep ffmpeg fed with a datagram for each that it should send | Not built. It treats the symptom, at our guess of its packet rate |
| **Space only the last flight, and take authentic media for the peer's Finished** | Chosen |

Earlier flights are harmless however often they go, since they arrive before the last. The last one goes again after 800 ms, or one and a half
times the exchange before it if that is longer. 800 ms is over the 500 that we promise, and under OpenSSL's first repeat, which has to be answered.
Pion answers each datagram of a repeated flight with a copy of its own; the same gap holds those back.

If ffmpeg's own last flight is lost, nothing that we send brings it again, and asking stalls it. But it is sending media by then. A packet that opens under
the handshake's keys shows what its Finished would: the keys come from an exchange signed by the certificate in the offer, and the peer sends only
after it has checked our Finished, which covers the whole transcript. Such a session has no `close_notify`, which ffmpeg is not sent anyway.

Taking media for the Finished is a handshake step of our own, so it had a second look.

- **It is needed.** Without it, and with ffmpeg's Finished lost at a 40 ms round trip, there was no picture after 40 s. With it that case plays.
- **It is now only for senders** that make us the DTLS client. Before, a viewer that offered `setup:passive` could use it too, and none needs to.
- **An impostor gets no keys.** Pion derives the master secret before it checks the signature and the fingerprint, which looked like a hole. But it exports
  nothing until it has written our Finished, and sends our key share only then. A test shows a wrong certificate, and fails if that share leaves.
- **A changed transcript gets none.** A test changes every third byte of the hello and of the server's flight in turn, and loses every Finished.
  Of 320 handshakes 287 gave no keys, and the other 33 gave keys only once the peer had finished too.
- **It rests on one thing:** that the sender checks our Finished before it sends media. Every DTLS stack must. With one that did not, and had no extended master secret, we would not notice a hello that was changed on the way.

As a server we no longer keep Pion's connection to repeat the last flight. We keep its bytes, and send them again when the client's ChangeCipherSpec comes again.
After that change all four encoders played with each of their first seven packets lost, each way, at 40 ms, but for the case below.

`go test -tags e2e ./e2e/encoders -run Afar -sweep` loses each packet in turn, each way. At 40 and 500 ms, with the first seven or eight packets,
ffmpeg in both roles, GStreamer 1.22 and libdatachannel play in every case but one.

**Remained**, until [a later fix](bugs/ffmpeg-handshake.md). With `-whip_flags dtls_active`, ffmpeg sends one connectivity check, and then only hellos (seen: a check at 0.09 s, hellos at 0.15, 1.15 and 3.16 s).
If that check is lost, nothing ties its address to a session, and we answer no unchecked address. It exits after 5 s. A network that duplicates our last flight
stalls ffmpeg as before.
