# Open finds of f187c207

State: open
Found by: model testers

These have no file or expected-failure test yet. The patches in ../unmerged address some.

| Id | What happens |
|---|---|
| access-9 | Viewers who wait for one broadcast use up the join credits, and empty edges refuse newcomers to a live one |
| crowd-1 | When its newest viewers cost more than the others, an overloaded edge also ends its oldest sessions, and then gives their room to the newest |
| crowd-2 | A backup with a few viewers of a thick stream ends a quarter of a dead edge's thin sessions, although it has room for all |
| crowd-3 | An edge that sends 55% of its stated rate answers `full` to every viewer of a thin stream |
| gateway-14 | The player shows XDS and the text service as captions |
| gateway-21 | A ladder holds three pictures back, which is 3 s for slides |
| gateway-16 | SRT frames of 1.5 MB or more are lost, where the limit is 2.3 MB |
| tools-6 | Step 3 of a rotation voids the tickets of viewers who have no old token |
| tools-7 | The rolling restart that is advised after step 3 drops our own clients |
| web-2 | "The broadcast is full" for 40 s, with empty thumbnails. The ended stream's last frame reappears every 10 s. `?streams=late,game` never plays while `late` is not live, and a browser without WebRTC stays on "Reconnecting" |
| web-3 | Both commentaries play and become tiles, and the menu goes. After `game` returns, all three play for 3 to 7 s. The same happens if the commentators start first |
| web-4 | French |
| web-5 | The old score stays over moving video. The menu still shows CC1, and the statistics name the dead edge |
| web-8 | The audio ignores both, and `goLive()` unmutes. `state` is `reconnecting`, and `moves` becomes 1. No `RangeError`. The closed player plays, audible and invisible |
| web-10 | The bar is 473 px wide. Statistics and Full screen are off the screen |
| web-11 | Nothing until a reload |
| web-18 | The largest one's chart; "No broadcast matches" |

## tools-6

- **Trigger.** A full fleet with `--public` doors rotates its secret, and then an edge dies. The viewers are Go clients on TCP, so they ask again.
- **Expected.** They take the failover seats, as after step 2. The manual excepts only viewers "with an old token". **Got.** All 4 get `full`, and are dark 15 s later.
- **Cause.** A ticket is signed at admission, and `ReadTicket` in `token/ticket.go` silently drops one whose secret has gone. **Fix.** Renew tickets in a rotation, or state the limit.

## tools-7

- **Trigger.** The three steps, and then the rolling restart that the manual advises after a leak. This was a lead of `state`.
- **Expected.** Sessions with backups are kept. **Got.** 1 to 5 of 12 Go viewers end with 401 at the last edge's drain. All 12 stock viewers, with the same token, play on.
- **Cause.** At a drain our clients are not served in the interim (docs/backups.md, Restarts). Those that have no higher edge left must make a new offer. The manual does say that an old token "cannot move".
- **Fix.** Hand such a session over in the interim if its new offer is refused.
