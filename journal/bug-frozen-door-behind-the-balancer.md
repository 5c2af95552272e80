# Behind haproxy, a frozen door costs a stock viewer over 3 s

Ids: shift-7

State: open

Found by: a model tester (the operator's tools)

**How it shows.** Of 20 stock viewers that join just as a node freezes, one has its first packet after 3.3 s, with no reason meanwhile. Our clients ask again after 450 ms.

**Cause.** haproxy tries another door only after `timeout server`, which is 3 s.

**Not tried.** A door may take 2.5 s to answer. A timeout of 2.6 s would leave 0.4 s for the whole join, which is enough only on a short path, and would send a busy door's late answers round the fleet again.
haproxy cannot ask a second door while it waits for the first.

**Test.** `TestAnOfferThatTheBalancerGaveAFrozenDoorIsAnsweredInTime` in `e2e/encoders` is expected to fail.
