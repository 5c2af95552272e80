# An SRT encoder's silence was measured after the buffer

State: fixed

Found by: a model tester of the gateway (gateway-4, gateway-17)

**How it shows.** With a latency of 2 s, two encoders displaced each other over 60 times in 25 s. An encoder that restarted at once was refused as a second one.

**Cause.** An encoder counted as sending while packets left SRT's buffer. That begins and ends a whole latency late.

**The fix.** The SRT source reads the library's count of received packets every 50 ms, and admission goes by that.

**Cost.** One goroutine for each SRT feed.

**Tests.** `TestAnEncoderKeepsItsPlaceWhileItsPacketsAreInTheBuffer` and `TestAnEncodersPacketsCountAsTheyArrive`.
