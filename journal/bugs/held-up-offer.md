# A caster who came back from an outage still replaced her successor

Ids: pages-2, senders-10
State: fixed
Found by: model testers (pages; clients and connectors)

With `resume=` in place, a page that had been offline for 7 s still took the stream back in 2 rounds of 3. The offer gives the age of the sender's first session.
The page worked that out once for a search of up to 8 s, and the request could then wait for TCP, so the sender seemed newer than one that had begun 3 s after it.

The age is now worked out for each door. A sender without a priority also drops a session whose offer took over a second to be answered, before it connects, and offers again.
That limit doubles each time, so a slow path gets through. The cost is one or two more offers on such a path. An origin could be misled only if the second offer were held up too, by 1 to 2 s.

After a long outage the first offer nearly always takes that long, and the second then waited for its turn, so the picture was back in 3.1 to 7.6 s (senders-10). The dropped offer is now given back, and the next goes at once.
The script's next three returns took 2.4 to 2.8 s, but none of them happened to drop a session.

Tests: "a publish page whose offer is held up on its way" in `e2e/browser/states.test.js`; `web/test/doors.test.js`.

Reconnects now carry a number in place of an age: see [the order of senders](../order-of-senders.md).
