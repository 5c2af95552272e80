# Screens were ended, refused or left to play on weak evidence

Ids: tickets-6, tickets-11, tickets-14, screens-4, screens-9

State: fixed

Found by: model testers (a ticketing site; the pages)

**Invariant.** A screen ends exactly when its account is proved to exceed its newest token's limit.

| How it showed | Cause | Fix |
|---|---|---|
| With `screens` 2, a player was killed and restarted, and the other screen was ended in 5 to 10 of 18 accounts | A session counted as playing through 1.2 s of silence | A report says when each viewer was last heard, from the owner's last stamp. A session has played only until then |
| A stock player that said nothing was served for up to 30 s, and not counted | It lost its seat, and only seats were counted | A session with `screens` and no seat is sent nothing after 3 s of silence, and is reported until then |
| With one link between edges cut, a quarter of the accounts kept two screens on `screens` 1 | Each edge passed over the owners that it could not call | Edges tell the owners whom they pass over, and the owners tell all. Each edge then also reports to the account's first owner that nobody passes over |
| An ended player stayed refused with a token for more screens | Its ticket named the ended screen | A ticket has its token's limit, and a larger one makes a new screen |
| Of two pages that waited for the start, the later was ended in 3 of 5 tries | A screen was as old as its offer | Our clients give `waited=`, and the screen is that much older |

| Option not taken | Why |
|---|---|
| Report only the sessions heard since the owner's last reply | With a round trip near the 500 ms of a round, hardly any would be |
| Always report to two owners | It doubles the reports of a healthy fleet, and covers only one cut link |
| Let any new token bring an ended screen back | A site that renews its tokens would have two screens end each other in turn |

**Cost.** A report has up to nine more bytes a session. While some edge passes over an owner, that owner's accounts are reported twice. A stock player with `screens` that is unheard for 3 s loses its video until it is heard. That happens once to a player that ignores ICE checks, sends no feedback and speaks only every 5 s.

**Limits.** Edges that have no owner in common count apart, as in a split. An ended player whose new token allows no more than its old one must be loaded again. An owner of 0.8.0 takes every reported session as playing.

**Tests.** `screens-are-killed`, `screens-across-cut-links` and `screens-fall-silent` in `internal/sim`, `screens_test.go` in `internal/node`, and `e2e/browser/ended.test.js`.
