# A stock Pion viewer was frozen for half of the time at 13% loss

State: fixed

Found by: a model tester, with real processes whose audience lost 13% of its packets each way

**Cause.** Pion's NACK generator does not see repairs that come by RTX. It asks for each lost packet every 100 ms, until that is 512 packets old.
The edge answered until the frame was stale, so one loss cost over ten repairs, and a viewer earns 0.35 a packet. New losses then found the budget empty.

**Fix.** The edge notes the transport-wide number of each repair to a client that is no browser, and ignores a request whose repair has been acknowledged.
A client that has asked in vain, or has Pion's ICE credentials, also waits for that report. Without reports, each further repair of a packet needs more of the budget to be left.

| 37 Pion viewers, 37 ms away, one run each | Frozen | Worst gap |
|---|---|---|
| Before | 47.6% | 2.7 s |
| Ignoring what is acknowledged | 5.0% | 1.2 s |
| And sending each repair twice from 5% loss, while the budget and the link have room | 1.6% | 0.8 s |

Pion also asks for no keyframe, so one that lost its first packet waited for the next. It is now sent the start again until its reports show every packet of that, once it has asked for any repair.

**What remains is Pion's own.** At that loss, 12 of 40 and 15 of 39 newcomers had no picture within 3 s. In a traced run each of 22 had its picture within 0.1 s of its handshake.
Pion repeats a DTLS flight after 1 s and then after 2 s more, and TCP does much the same for the offer.

**Test.** `TestAViewerThatAsksForWhatItHasKeepsItsRepairs`.
