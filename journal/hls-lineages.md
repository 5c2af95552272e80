# A playlist's address names one history of senders

**Problem.** In a split fleet, each side's packager gave the same media sequence numbers to a different sender ([the bug](bugs/packagers-disagree-across-a-split.md)).
A stock player sends only the address that it got from the index, and at best a number. So everything served at one address must agree, at every packager.

The hard case is an address given out before the split. One side goes on with publication A, and cannot tell the split from the other packager's death.
The other goes from A to B, and cannot tell it from the death of A's origin and a packager together. At most one of the two may serve the address.

## Options

Only the last was built. The others fail by argument.

| Option | Why not |
|---|---|
| The address names the publication that it continues from | Both sides truly continue A |
| The address is good for one publication | Right, but every reconnection of an encoder stops every stock player |
| The address is good at one packager | Right, but that packager's death stops every stock player |
| A new publication needs a majority of the voters | The side that keeps A must then stop too when it is the minority, so every playlist needs a lease. With two seeds, the loss of one would end all HLS |
| A new publication needs the word of A's origin that A has ended | An origin's death stops every stock player, and two sides can still choose different successors |
| B's numbers leap far above A's | A player that falls out of the window starts at its oldest segment, and repeats up to 18 s |
| A redirect puts the publication into the address | Nothing obliges a player to reload the address to which it was redirected |
| **Going on within a publication needs nobody, and a change needs all who may serve the address** | Chosen. Each single fault stays invisible. Two at once, or a split, cost an error |

## The rules

A lineage has a random id and a set of holders, in each rendition. `hls/lineage.go` has these rules and does no I/O.

- A packager takes up a lineage only from a holder that has already listed it as one, and only while both have the same publication. So whoever asks all the holders that it knows finds all that there are.
- At a change of publication the lineage is pending until every holder has said that it has the same one, and still holds the lineage. A holder that was restarted meanwhile has forgotten what it served, so the lineage ends.
- Holders may agree on the publications and differ on the moment. After a short split, one went to B at second 7 and the other at second 14. My first design missed that. The holder with the most of A now prevails,
  and the others list nothing before its first segment of B. The same rule fixes [the gaps of a paused packager](bugs/a-packager-lists-gaps-for-what-it-missed.md).
- Numbers must rise across the change. After a split the ordinal can fall, which one packager alone would have shown to a player as the same number twice.
- A drained packager is released. A refused connection releases nobody, since a firewall can refuse one. Three seconds after a holder falls silent, new players get a lineage without it.
- A part that was cut short by the end of a publication is not listed until the change is confirmed. Another packager may have the whole part, and then the next.

AAC follows Opus's lineages, since no two packagers have the same AAC samples to compare.

## Cost

Each packager calls each other one twice a second for every 16 streams. A change of sender waits one round trip between them, which passes while the first part of 0.4 s is being cut.
Stock players now get an error in two cases that they could survive before: a change of sender while a packager that held their lineage is dead, and a restart of the only packager.

## Evidence

A seeded test gives each of three packagers its own choice of five publications, with its own moments of change, lost messages and restarts, and holds all playlists of each lineage to each other.

| Rule taken out | Seeds of 80 that fail |
|---|---|
| A change waits for the holders | 74 |
| A new holder lists nothing from before both had the publication | 62 |
| The holder with the most prevails | 12 |
| Numbers must rise | 6 |
| A holder that has forgotten ends the lineage | 1 |
