# The picture is slow to return from a long outage behind one address

Ids: pages-4; N66 of f187c207
State: open
Found by: a model tester (pages)

With one address for all doors and packets dropped for 62 s, three players had their picture 16.7 s after the network's return, while a new connection took 18 ms. Each had six sockets in SYN-SENT.

Aborting a `fetch` does not end its connection attempt in Chromium, which allows six to an address. Later requests wait for one of those, and the kernel repeats their SYNs after 19, 35 and 67 s.

None of these was built:

| Way | Against it |
|---|---|
| Ask less often | All six are spent in the first 5 s, by offers that a failover needs |
| A second pool, by `credentials: 'omit'` | Six more, which only moves the limit, and it drops the cookies that a proxy may need |
| Probe with a WebSocket, which can be cancelled | It also needs that second pool, and browsers delay WebSockets that keep failing by seconds |

A way to ask that gives its socket back would be a fix, so five were tried in Chromium. Each made eight requests to a port that drops SYNs, and called each off:

| Called off by | Sockets still in SYN-SENT 3 s after the last |
|---|---|
| Aborting a `fetch`, or an `XMLHttpRequest` | 6 |
| Ending the worker that made it, or removing its sandboxed frame | 6 |
| Closing a WebSocket | 0 |

Only a WebSocket does, and a door takes no offer over one. It could tell when the network is back, but the offer would still wait for one of the six.

Doors with addresses of their own have six attempts each. HTTPS and HTTP/2 have not been measured.

Test: `e2e/browser/outage.test.js`, an expected failure.
