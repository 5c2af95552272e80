# Seats for offers that may never connect

## The problem

A WHEP answer cannot be taken back with a reason, so a granted offer must be sure of its seat. But an offer costs its sender nothing, and until it connects it looks the same whether or not it will.

The edge used to guess between two modes for everybody, from decaying averages of lapsed offers. In one, every offer reserved a seat, and a flood held them all. In the other none did, and a crowd was granted more sessions than there were seats.
The guess never chose the second mode at an edge that was half full. With 240 of 400 seats taken and 400 idle offers a second, 44 and 36 of 60 newcomers waited over 3 s, and 7 and 3 never got in.

## The design

1. **`full` counts only connected viewers.** If it takes reservations to reach a limit, the answer is `busy`.
2. **A grant reserves a seat, unless the client has said that it needs no reservation.** Our clients ask again when a session is ended, and say so with `a=spillway-asks-again`.
3. **A connected viewer goes before any offer.** One that has no reservation claims the next that lapses, and gets heartbeats meanwhile. A reservation lasts 1.5 s, so it gets a seat or the edge is really full.
4. **Each caller has one place at the front of the line.** A caller is a token and an address. That only orders offers, so it cannot refuse a crowd behind one address, as [a limit by address](bugs/limit-by-address.md) did.

One estimate remains: provisional grants are given only while most reservations have lately been overdue. It saves handshakes in an ordinary crowd. If it is wrong, a client waits or shakes hands in vain, and no rule above is broken.

## Options

| Option | Result |
|---|---|
| Our clients never reserve, and other offers hold at most half of the free seats | Not built. A crowd of our clients would all shake hands at a full edge, a crowd of others would be admitted by halves, and a flood would still hold the last seat |
| A provisional viewer plays at once on a reserved seat, and is ended if its owner comes | Not built. It saves up to 1.5 s, but takes a picture away, and that viewer would then count as one who is failing over |
| A query parameter in place of the SDP attribute | Not built. The Go client also calls other WHEP servers, where an added parameter breaks a signed URL |
| Hold every offer in line while reservations are in the way, whatever the limit | Built first, on the guess that a wait of one round trip would be harmless. It was not: waiting clients send more offers. 5 of some 2,300 simulated runs failed, four of them in `tight-kickoff`, `handshake-rush` and `collapse-goodbyes` |
| The same, but not while the path is being measured | `handshake-rush` still failed 2 of 30 seeds, against none before |
| **Hold only newcomers, and only for seats.** At other limits say `busy` at once, with the limit, which our clients take for the whole fleet's word | Chosen. An ordinary crowd then behaves as it did |

## Measured

Two edges as processes in network namespaces, on a busy machine, one run each. The flood has the viewers' token.

| Seats, and taken | Idle offers a second | Newcomers | Over 3 s, before | Now |
|---|---|---|---|---|
| 400, 240 | 400 | 60 | 44 and 36 | 0 |
| 400, 240 | 1,500 | 60 | not run | 0 |
| 60, 40 | 100 | 20 | not run | 0 |
| 400, 370 | 800 | 30 | not run | 0 |

In the last two, the newcomers took every seat that was left.

With `--max-mbit` in place of seats, reservations also book the path. 240 viewers were seated, and 400 idle offers came each second. Without them, nobody waited at 25 Mbit/s.

| Of 60 newcomers | Over 3 s | Never in | They heard |
|---|---|---|---|
| 25 Mbit/s; every grant books at its offer | 42 | 33 | `busy`, `full` |
| 25 Mbit/s; a provisional viewer books once it has connected, ahead of offers (two runs) | 18, 13 | 0 | `busy`, `queued` |
| 40 Mbit/s; the same | 0, 2 | 0 | `busy`, `queued` |

Those still waited for two causes. The edge keeps room for the flood's own requests, which share the path of a combined node; that refusal is now `busy` too. And the flood takes join credits,
for which a door does not order offers by caller. That is the next thing to try.

In browsers, with 20 idle offers a second on three seats, the slowest of four first pictures took 1.5 s in Chromium and 1.8 s in Firefox.

## Costs

- In a flood our viewers start up to 1.6 s later, or 2.2 s if the flood has a ticket.
- A client that does not ask again, and shares both token and address with a flood, competes with it for as long as it lasts. The old second mode let such a client into a mostly empty edge, by giving up everybody's reservation.
- A crowd's excess may hear `busy` before it hears `full`.
