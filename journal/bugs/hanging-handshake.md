# A peer that hangs its handshake's reader would hold up others for 20 ms

Ids: K36

State: fixed

Found by: code-review.md

**How it showed.** It never did, and on a closer reading no peer can do it. The code is unchanged; what is new is the argument and its test.

**The argument.** A turn lasts until Pion's reader asks for another datagram, or the pipe is closed. In Pion 3.1.16 that reader waits in three places.

| It waits for | Why a peer cannot prolong that |
|---|---|
| The state machine, to which it has handed a flight | That only computes and writes, and releases the reader before each of its own waits, and when it ends |
| A write | Ours never block: UDP drops, and TCP queues |
| Somebody to take application data, or an error | Only once the handshake has succeeded, since earlier data is queued apart. That success also wakes the goroutine that closes the connection, which ends the wait |

Any other error ends the reader and the handshake, and so the turn. The 20 ms stay, as a guard against a later Pion.

**Tries.** 3,000 handshakes in virtual time had their datagrams changed, repeated, reordered, joined, retyped and mixed with alerts. None of their 8,151 turns was held.

**Cost.** None.

**Tests.** `TestDataThatNobodyReadsHoldsNoTurn` in `internal/rtc/transport` has an authentic peer put more data than Pion buffers on either side of its Finished. It passes without any change, and would fail on
a Pion that waited there. `TestAReaderThatHangsLosesItsTurn` shows the guard.
