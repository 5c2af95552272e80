# Keeping the origins' load flat

**Problem.** An origin sent one copy to every relay: 203, 424 and 1,702 kB/s at 10, 100 and 1,000 nodes, against a target of flat.
And edges that lost their relays all came to the origins, up to 512 of them. In a run with 260,000 viewers that multiplied the active
origin's traffic by five, while the relays were alive and it was the edges that were overloaded.

**Decision.** About six relays, the trunks, feed from the origins. The others run the edges' own choice of parents among them.
An origin that feeds two relays takes eight edges and leaves the rest waiting. No message changed. [docs/tree.md](../docs/tree.md) has the rules.

## Who feeds from the origins

Only the last of these was built. The others were dropped on paper.

| Option | Why not, or why |
|---|---|
| A fourth role, set by the operator | A default that is not flat, and one more thing to get wrong |
| The origin takes the first six relays that dial | Each origin would take different ones, all from its own zone, and a relay needs every origin |
| Trunks alone accept relays | A trunk that is demoted must drop its children at once, and views change all through a cold start |
| A tree of any depth | Flat for trunks too, but each hop adds up to 100 ms to the age of "fed", of which an edge allows 700. Two levels reach about 100 relays |
| **Seniority by a hash of the name** | No loop whatever anyone believes, and nothing to agree on. A wrong view costs an origin a copy or a branch a hop |

Relays that gossip has lost do not count in the election. Counting them would keep the load flat with gossip blocked, but a fleet
whose relays are replaced under new names would have dead trunks for an hour. Without gossip the origins now carry what they always did.

The last release refuses a relay as a relay's child. The new one takes that like any refusal and goes down its list, so nothing was needed for an upgrade.
A rolling upgrade of 20 nodes with 12 relays lost no frame to a relay, and `relay-trunks` passed with six of its nodes left on the old release (500 viewers each).

## What the simulation found

All in virtual time, with 15 relays in zones 40 and 150 ms apart.

| Fault | First design | Change | After |
|---|---|---|---|
| A trunk loses the origin, and an edge's standby hangs from that trunk | Stall of 656 to 856 ms. The branch waited 300 ms to see the trunk trail, and only then could the edge begin its own 300 | Count from when the feeding relay last had word of the origin | 467 ms |
| A trunk fails just after gossip has promoted its branch | An edge unfed for over 700 ms, in 2 of 480 runs. The new trunk had stopped choosing, and its origins had not answered yet | It goes on choosing for the length of a dial | None in 960 |
| Both trunks of a zone die | 1,023 ms with one standby for each branch (tried afterwards, for comparison) | Two standbys | 452 ms |

A branch that happens to be senior to every trunk of the other zones has no such second standby, and dials the origins instead.

12,000 random schedules with 8 to 12 relays, differing views and a third of the relays killed at once broke nothing. Of 30,000 with up to
three relays one failed, seed 20339, as it does in the last release: every node that remembered a stream had restarted, the origin's clock was ten minutes
slow, and a viewer's timestamp did not rise. `TestHarshLinksLoseNoFrame` exceeds its bound on lag in 13 of 90 runs, with the same figures before
and after, and loses no frame. Neither is fixed.

## Edges at the origins

The bound is at the origin, since only it knows whether relays live, and it then holds for old edges too. A refusal would have kept an edge away for up to 5 s,
and when all relays die the edge and the origin notice at the same moment, so the origin gives no answer instead. The edge repeats its Hello every 100 ms.
With 24 edges cut from three living relays an origin fed 8, and 24 without the bound. With all three dead, no edge lost a frame; the longest stall was 518 ms
at a round trip of 1 ms, and 1,264 ms at 150.

The price: if many edges reach the origins and no relay, all but eight stay unfed, where before they played. Eight is a judgement, which about doubles an origin's
load. Each origin counts for itself, so it [also takes those that another has taken](code-review.md#a-second-reading). The run with 260,000 viewers has not been repeated.
