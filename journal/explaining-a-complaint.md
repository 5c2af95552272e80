# Explaining a complaint, and a zone's demand

Code: `ops/audience/{events,stays,reports,devices}.go`, `web/assets/player/reports.js`, `edge/demand.go`.

**Problem.** A viewer's link was narrowed for 15 s. Afterwards no command could find its session, and its line had no times. Nothing knew what the player had shown.

## Where a history lives

| Option | Verdict |
|---|---|
| In the session's lease, so that it outlasts its edge | Every event would go to two backups. Leases are a fifth of a join already |
| At one owner for each holder | 400,000 sessions would send their events across the fleet, for the few that anybody asks about |
| **At the edge that saw it, gathered when somebody asks** | Chosen. A drain leaves the troubled ones with an origin |

The events come from the observation that the register already makes twice a second, so the send path has no new case. The price is that an edge which dies takes its events with it.
The next edge has the totals and the time of the migration, and the player reports the gap.

A freeze is blamed on the link or the edge if that was limiting the layer, and on loss from 1%. Otherwise it has no cause. The first version had nothing for a sender's pause, which the edge does not count as a freeze, so a player's report of one stood unexplained. It is now an event.

The benchmark's joins a second per core, in three alternating runs on an AMD EPYC, were 549, 721 and 636 before, and 617, 588 and 804 after. By HTTPS they were 372, 406 and 401, and then 378, 341 and 366.
So a change of under about 10% would not show. The lower HTTPS figures are unexplained, since nothing here knows of TLS.

## Reports

A player that plays well sends nothing, since playing pages must ask the doors nothing. A fault freezes a whole crowd, so a player waits 10 to 70 s, and doors and edges each take 50 reports a second.
Figures from reports are therefore a lower bound. A report is a `POST` without a preflight, and an edge takes it for a session that has just ended, since a closing page sends both at once.

## Demand

`spillway_room` read 900, 113, 52, 20 and 15 as one edge filled, and viewers over seats hides a full link. The controller already prices what the viewers want against the path and the processor.
Demand is the largest of those shares and that of the seats. In a test on a link of 4 Mbit/s, it was about four times as high for 16 viewers as for 4, although the 16 had been lowered.
Edges weigh by their seats, which is wrong for edges of equal seats and unequal links unless the doors fill those evenly.
