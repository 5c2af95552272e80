# Behind the balancer, a frozen door held movers, or sent them abroad

Ids: desk-12, desk-13

State: fixed

Found by: a model tester (operator's tools)

**How it showed.** With two nodes, 45 to 51 of 480 movers had all three of their offers sent to the frozen one, and a few passed 5 s. With a balancer in each zone, 6 of 24 went to another zone for good.

**Cause.** In a crowd, other clients' requests fall between a client's own, so taking turns is drawing lots. And a client whose first offer was silent took its whole zone for lost.

**Fix.** haproxy gives a request to the door with the fewest under way. A viewer whose door has named its own address first asks that once more, 100 ms before the next.
The longest gap of the 480 was then 2.5 s, and none of 24 went abroad in three runs.

**Tries that failed.** With `leastconn` alone, 4 of 480 were still held, and 1 of 24 went abroad, also with a head start of 250 ms. The movers' goodbyes waited at the healthy doors, which then looked the busier. `DELETE` now goes by the other backend.

**Cost.** When a zone's balancer is silent, its viewers take 100 ms and one offer more.

**Tests.** `TestTheBalancerGivesADoorThatHoldsAnOfferNoMore` in `e2e/encoders`, where taking turns gave the silent door 6 of 30; two cases of `web/test/retry.json`, for both clients.
`TestTheBalancerFindsTheSilentDoorAmongGoodbyesThatWait` shows the part of `DELETE`: without it the silent door got 28 of 60.
