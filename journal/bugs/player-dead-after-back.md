# A player that was left as it opened a session was dead after Back

Ids: connectors-5
State: fixed
Found by: a model tester (clients and connectors)

Leaving the page closes the peer. An offer or a description under way then never settled, or the next step threw, which counted as a final error of the browser's. 10 of 30 restored pages stayed dark.

Every operation of a peer now goes through `Connection.#unlessClosed`, which ends it with a passing refusal. That replaces the special case for `getStats()`. 0 of 30 stay dark, at no cost.

Test: `web/test/connection.test.js`.
