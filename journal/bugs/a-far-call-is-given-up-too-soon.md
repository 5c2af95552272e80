# A far backup's call was given up too soon, which left its sessions uncovered

State: partly fixed

Found by: `go test ./internal/sim -run Schedules/zones-stock-clients -seeds 200`

**How it showed.** In 4 of 200 seeds, a stock player did not resume within 5 s of its zone's loss. The zones were 300 ms apart, and lost 1% of their packets.

**Cause.** A call that loses a packet twice takes just over 1 s there, and was given up. Connecting again takes three round trips, so the owner won the pact, and its sessions had no backup abroad for about 3 s.
In three seeds the zone was lost just then. In the fourth, the backup's claims were 2 s late, probably for the same reason.

**Fix.** A call may take seven round trips, from 1 to 2 s. Nothing changes within 140 ms.

**What is left.** One of 200 seeds failed with this fix alone, and one of 400 with the later changes. In the first, a stock player's handshake was aborted after 1.5 s, probably since the far backup had yet to confirm its keys.
The second is a long gap again, and was not traced. A pact whose call is late is still claimed and replaced, which uncovers its sessions for a few round trips.

**Test.** The schedule, with more seeds. There is no expected failure.
