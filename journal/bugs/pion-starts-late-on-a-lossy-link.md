# A stock Pion viewer can take over 3 s to start on a link that loses much

State: open

Found by: a model tester, on real processes

**How it showed.** At 13% loss each way and on crowded cores, 11 of 37 newcomers with Pion's defaults had no video after 3 s. The median start was 2.1 s, and the worst that played 5.6 s. Our own client's median was 0.8 s. Viewers who were seated already froze for 0.9 s at most.

**Likely cause.** The time goes on DTLS, and the rest is by reading. The edge answers `a=setup:passive`, so the viewer's timer repeats its own flights, and also asks for the edge's last. Pion's begins at 1 s and doubles, so two losses of one flight cost 3 s.

**Not tried.** The edge could repeat its last flight unasked, which saves a second in one handshake of eight. Or it could answer `a=setup:active` to Pion, so that its own timer of 150 ms leads. That would also change how a handshake is held for the backups.

This is also why a test of a lossy audience with a single stock newcomer fails about one run in three, by reckoning: that is the share of such newcomers who start late.

It has no expected failure yet.
