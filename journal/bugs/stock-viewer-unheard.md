# A stock client that is not heard for 1.2 s freezes for over 3 s

Ids: N5 of f187c207

State: fixed

This alone failed `scale/event` [with 200,000 viewers and with 240,000](../four-hundred-thousand.md), at one viewer each. Both were stock clients on the thin link, which loses 1% in bursts of four packets. Their video froze for 3.4 and 3.2 s,
and their audio stopped with it. The two void runs of 400,000 had three more such freezes, of 3.1 to 3.6 s.

The cause is inferred, since the records do not hold a viewer's lost reports. An edge sends nothing more to a viewer that has not answered for 1.2 s (`givenUp`), so that it moves. A stock client never does.
The lab loses runs of packets, and a viewer that gets no media sends only about four a second. So once the edge has stopped, the rest of a long burst on the uplink takes seconds.

In the simulation, losing 50 uplink packets in a row froze the video for 5.0 to 5.7 s in 12 of 12 seeds. Losing all for 2.5 s, which is as many at the usual rate, froze it for about 2 s.
A model tester of the record of requests showed it on real processes, as history-9 of f187c207. Two of its three viewers never got video again.

**Fix.** An edge with room serves a stock client until its session ends. One without room goes on sending it ICE checks. A client that has vanished now costs 7 s of media.

**Test.** The schedule `unheard-stock-client`, which was an expected failure.
