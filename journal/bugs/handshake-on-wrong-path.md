# A handshake was answered on a path that loses replies

Ids: none

State: fixed

Found by: late-first-frames.md

**How it showed.** A browser checked from two addresses, and the replies to one were lost. At a 400 ms round trip 6 of 8 joins had no picture after 7 s.

**Cause.** Until a nomination, the server's flights went to the address whose check had come first, wherever the hello came from.

**Fix.** Before there are keys, a session follows the checked path that the peer's handshake comes by. Another host is challenged first, as for any move.

**Cost.** None known. The case with a browser was not run again.

**Test.** `TestTheHandshakeIsAnsweredOnThePathOfTheHello` in `internal/rtc/transport`.
