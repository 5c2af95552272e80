# A stream goes only where it is watched

## The problem

Every node took every stream. With 200 small streams an edge with no viewer took 309 Mbit/s, and a fleet stopped at 256 streams.

## The design

A node knows a stream in one of three ways.

| | It gets | Who |
|---|---|---|
| Listed | One entry when the stream begins, changes or ends | Every relay and edge |
| Followed | Its offer in every beat, without chunks (a *bare* feed) | The origins' children, since they arbitrate between senders |
| Carried | Offers and chunks | Nodes that subscribe to it |

- **Subscriptions are whole state.** Every report names the streams that the child wants, so a lost report or a restarted parent needs no rule. A relay wants what its children want,
  standbys included, so a standby relay has an edge's streams when the edge needs them.
- **The directory is a numbered log.** A child acknowledges the last change that it has without a gap, and the parent sends what follows. A parent's word that it is fed, and has heard from
  an origin, counts only while the child's copy is complete. That is the rule that already held for offers, and it keeps `not-live` true.
- **Elections are unchanged.** A node that is linked to an origin follows every stream, and asks its relays for all their offers.
- **No tier carries everything.** A trunk subscribes like any relay. A stream that nobody watches does not leave its origin.
- **A small fleet still carries everything.** Origins count the live streams, and say in their beats when there are more than 8. Up to there the cost is bounded, and no viewer ever waits for a fetch.
- **Health** compared the numbers of streams that nodes get. With subscriptions it compares how many wanted streams they miss that another node has.
- **A new subscription has 2 s to arrive** before it counts against a node or its relay. Otherwise one slow fetch of a side match would make a relay unfed, and move the final's edges.
