# An edge answered every repeat of a viewer's hello

State: fixed

Found by: a model who read `rtc/handshake`, and had not written it

**How it showed.** In one process, a hello was followed by 1,000 empty fragments of it in a second, of 25 bytes each. Our own handshake sent 1,001 flights, or 806 kB for 25 kB. Pion's sent 3.
A check does not prove where it came from, so anybody who may watch could have had those sent to another's address, for 8 s a session. No release had this.

**Fix.** Eight repeats are answered. The flights that the timer and the peer's checks bring were bounded already.

**Test.** `TestAFloodOfHellosDrawsFewFlightsAndItsHandshakeCanStillEnd` in `rtc/transport`.
