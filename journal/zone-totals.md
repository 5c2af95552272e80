# Loads as totals for each zone

**Problem.** Every node summed the loads that it happened to know, to learn the room elsewhere and the pace at which viewers may go home. Among 1,000 edges it knew about 200, with a bias to the emptiest, so those sums were wrong by a large factor.
The hints that it needed for that also [took more than their budget](bugs/load-hints-grew.md).

**Decision.** Among over 24 edges, each parent adds up the edges that it feeds, and the origins send each zone's totals down. Among over 128, an edge gets 8 hints in a round in place of 24. Smaller fleets send the same bytes as before.

| Option | Verdict |
|---|---|
| Only totals, and no hints | Not built. A door must name an edge, and an edge compares itself with single peers |
| Shorter hints, with `Size` and `Watching` as differences | Not built. It saves about 2 bytes of 40, and the sums stay wrong |
| **Totals, and a short sample** | Chosen |

All figures are from `internal/sim/treesim`, in virtual time, with the loads and health of a large event.

| Hints in a round | Bytes a second at most edges, of 986 | At the worst edge (the limit is 20,000) |
|---|---|---|
| 14 | 17,200 | 22,742 |
| 12, and none from a second relay | 16,400 | 21,209 |
| 8 | Not recorded | Under the limit |

The worst edge changed its relay in that second, and also dialled other parents. Totals take about 75 bytes a round for three zones.

**What it costs.** In `TestSurgeFillsEdgesEvenly` a door takes the emptiest of four hints, and learns nothing from its answers. Real doors do learn, and also draw members at random. With 300 edges and a mean of 750 viewers, on two seeds:

| Sample | Viewers of the busiest edge |
|---|---|
| 24, the same for all of a relay's children | 900, 916 |
| 8, the same for all | 1,705, 1,734 |
| **8, drawn for each child** | 955, 960 |

I had not expected the second row. All doors below a relay knew the same few edges. Beats are encoded for each child anyway, so a sample of its own costs only the draw.

**What went wrong on the way.**

- The first totals counted 69 edges where there were 50. An edge that changes its relay, or is helped by a second, is fed by two. It now tells the second not to count it.
- With fewer hints some always lapse, so "many lapse after a calm" no longer showed a split among 240 edges. A lapsed edge now counts as lost if its zone's total has just fallen by an eighth. The older signs remain for fleets that have no totals.

**Mixed fleets.** An edge of 0.7.1 needs nothing new to be counted. A relay of 0.7.1 adds nothing up, so its parents then send no totals and full samples, and every node sums what it knows, as before.

**What still grows.** A relay's work grows with its own children. A relay or an origin knows at most 512 edges. The limit of a fifth of a zone's edges being left at once, and the evening out within a zone, still go by the sample. Every node still lists all members.
