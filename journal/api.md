# The API, orders and usage

Code: `ops/api`, `ops/admin`, `ops/orders`, `ops/usage`, `cascade/election/choice.go`, `packager/orders.go`.

**Problem.** Tried as an operator would, the admin listener could only revoke and drain. It listed 200 of 301 viewers, could not end one screen or switch a source,
and forgot its totals after 6 hours. A dashboard needed the token that drains the fleet, over plain HTTP.

## One way

huma gives the routes, the checks of input and the OpenAPI description, from which a test generates the reference. The released addresses are rewritten to the new ones, and have no handlers of their own.
The API is put together at its first request, since the simulations start thousands of nodes that nobody asks.

The commands fall back to the released addresses when a node has no `/api/v1`. That is the one piece kept for old programs: an upgrade begins with the new `spillway drain` against an old node.

## Pages of sessions

| Option | Verdict |
|---|---|
| Walk the edges one after another | Cheapest, but a session that migrates during the walk is missed or listed twice |
| Order by start and ID, and take a whole page from each edge | Right, but 80 edges describe 80 pages for each one |
| **The same order. Ask each edge for 1.5 times its share, and then four times as much of those that may have more before the page's end** | Chosen |

With 80 edges and pages of 1,000, the edges described under 4 sessions for each one listed if viewers were spread evenly or mostly at a few edges. It was 6.7 if the edges had filled one after another, where we had guessed 4.
`BenchmarkAWalkThrough400000Sessions` took 7.1 to 8.2 s for all pages of 5,000, on three cores of a busy Xeon (family 6, model 207). It has all edges' work, and no calls. No real fleet of that size has been listed.

An edge of 0.7.1 knows no places, so it is asked for all that it has. A silent edge adds its timeout of 1.5 s to every page.

## Ending a session

Closing it was not enough: our clients open another within a second. So the node first asks whose the session is, has every edge refuse that DTLS certificate for an hour, and then ends it.
A join pays one look-up in a map that is nearly always empty. A reload has a new certificate, and only a revocation stops that.

## Putting a standby on air

| Option | Verdict |
|---|---|
| Close the primary | That is what revoking did. It froze the video for 4 s, and left no standby |
| Raise the standby's priority | Priorities are also the identities by which trails and dismissals are remembered, so a takeover could have skipped the wrong trail |
| **Keep the priorities, and change only who displaces whom** | Chosen. No message changes, and `splice` decides as before where a sender may start |

Every origin must know of the choice, or the primary takes the stream straight back. So a choice is refused while a running origin does not take orders. If such an origin comes later,
the chosen sender is held off for 30 s and longer each time that it is displaced.

An order is a `replica` record, and the later stamp wins. Only a node that holds one offers it to the origins and packagers, so a fleet without orders makes no new call. The exception is a packager that records, which [asks once after its start](bugs/old-disk-obeys-an-old-order.md).

## Starting a recording

Segments are cut by the clock, so the first after a start seldom begins with a keyframe, and the recorder would have counted it as a loss. It is now cut at its first keyframe.
A stop keeps the slot that was open in all renditions. What lies between a stop and a start is stored as a pause, since a hole would have fired the alert.

## Usage

| Option | Verdict |
|---|---|
| Keep the audience's records for longer | They hold trends and histograms, and fold old lives together, which can undercount |
| Each edge's own disk | An autoscaler deletes those disks |
| **One entry for each process and broadcast, on the disks of the nodes that already collect the counts** | Chosen. The rounds bring the readings, so it needs no call of its own but an offer each minute |

A node saves what it has read before it answers, and has the keepers save it, so its figure never falls. An edge that dies loses up to one round. In a test of three viewers, the bytes were within 10% of what the edge's socket had sent.
HLS is not counted, since a CDN serves it. There are no periods: a bill is the difference of two readings.

## Not built

Restreaming to RTMP, and usage for each account.
