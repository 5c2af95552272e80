# The pages gave false reasons and states

Ids: none

State: fixed

Found by: a model tester (pages, in Chromium)

| How it showed | Cause | Fix |
|---|---|---|
| "Not for this broadcast" for any `forbidden` | One sentence for three refusals | The server's own detail is shown |
| "The servers are busy" while offline | Every long wait was put down to the doors | A request that the network fails is told from one that times out. `navigator.onLine` only chooses the words, since it can be false where loopback works |
| Pictures wiped 15 s into an outage | A counter that fell, as the browser gave its path up, counted as a sign of life | Only a rise counts |
| "Full" after the broadcast had ended | Its viewers keep their seats | A refused player also asks for the list of streams. That is one more GET for each offer, which a door answers from its cache |
| An empty main area after a renewal off air | The player could not know which streams the new token allows, and dropped all that were off air | `/streams` has `Spillway-Only`. A member in the body would break clients that read it as a map of lists |
| "Standing by" just before a takeover | The origin did not say which | `takes_over` in the sender's status |
| "Live" with a frozen camera; "Connecting" with a blocked port | Neither was watched | The source's frames are counted, and sessions that never connect are noted |
| A drain counted viewers twice, and as frozen | The old session stays for its audio | Edges report `leaving`, which the total leaves out. It is now too low for the moment between the notice and the next offer |
| A restarted node's page missed a dead edge | Gossip tells a newcomer only of the living | The survey asks the node that remembers the most absent members |
| A sender's only layer was "Low" | Layers were counted from the bottom | `below_best` |

Smaller ones: no warning before draining the last edge or origin, a frozen node's page that looked current for 10 s, names that were all cut to the same end,
a raw error without WebRTC, full screen in a shadow root, bad arguments, a site's styles, and a trailing slash.

**Tests.** `notices`, `succession` and `fleet` in `e2e/browser`; `reasons`, `liveness`, `lineup` and `fleet` in `web/test`; `fleet_view_test.go` in `node`; `TestDrainRisks`.
