# Behind haproxy, a frozen door costs a stock viewer over 3 s

Ids: shift-7; N63 of f187c207

State: open

Found by: a model tester (the operator's tools)

**How it shows.** Of 20 stock viewers that join just as a node freezes, one has its first packet after 3.3 s, with no reason meanwhile. Our clients ask again after 450 ms.

**Cause.** haproxy tries another door only after `timeout server`, which is 3 s.

**Tries that failed.** A door may take 2.5 s to answer, and haproxy cannot ask a second while it waits for the first. Shorter timeouts were run twice each with the script, on loopback:

| `timeout server` | That viewer's first packet | Against it |
|---|---|---|
| 2.6 s | 2.86 and 2.88 s | It leaves 0.12 s for all of a join's round trips, so only the script would pass. A door that is 0.1 s late would have its answer thrown away |
| 1.5 s | 1.78 and 1.79 s | It cuts off the offers that a crowded edge holds for 1.6 s, and a door's true refusal after 2.5 s. Each would go round the fleet twice more |

The harms are reasoned, not measured. Neither change was kept.

**Test.** `TestAnOfferThatTheBalancerGaveAFrozenDoorIsAnsweredInTime` in `e2e/encoders` is expected to fail.
