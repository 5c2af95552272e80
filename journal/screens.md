# Counting an account's screens

**Problem.** One token played on 300 screens. With `screens`, the newest must stay and the others end within 5 s, in the whole fleet, with no join waiting for that.

| Option | Verdict |
|---|---|
| The door asks the account's owner before it seats a viewer | No. Each join would wait for a round trip, or for a dead owner |
| Edges send an owner each start and end | No. A lost message or a restarted owner needs a second mechanism |
| Every edge reports to every other | No. The calls grow with the square of the fleet |
| **Each edge sends each of up to 32 owners all that it plays of their accounts, twice a second** | Chosen. An owner keeps nothing that the next round does not restore |

Owners are chosen by rendezvous among the edges that answer, so a dead owner's accounts move after one silent round, and each side of a split has its own.

**What counts.** Only a session whose viewer is connected and answers. Our clients hedge their offers and keep the first answer, so counting offers would end the very session that is kept.

**Not ending the wrong one.** With a limit of 2, closing the second screen and opening a third must cost the first nothing, although the owner still remembers the second. So each report repeats the owner's last stamp, which proves that its sessions played after that moment. Only sessions that are proved to have played at one moment count against each other. That costs a round. A session counts only until its viewer was last heard, and edges agree on an owner across cut links: [the record](bugs/screens-on-weak-evidence.md) has both.

**A screen is a chain of tickets.** A ticket is bound to a certificate, whose key a client can copy. So a screen keeps at most two sessions, and the older for 25 s, which is what a move needs. Somebody who shares the key and reconnects every 25 s can therefore show twice the limit.

**Not coming back.** The edge that ends a screen remembers it for an hour. A door asks a returning screen's last edges while it finds a seat, and waits 200 ms at most for a silent one, as it does to check that a mover has played. If they are gone, the owner ends it again.

**A wrong guess.** With rounds of 750 ms and a fixed 250 ms between two judgements of an account, 4 of 20 seeds of `screens-in-a-split` ended a screen 0.07 to 0.26 s late. With rounds of 500 ms, and a pause that grows with the account, both schedules pass 200 seeds.

**An owner's work.** With its share of 400,000 viewers, which is 12,500, a round takes it 2 ms if each account has one screen, 7 ms with three, and 23 ms if all are one account's (`BenchmarkRound`, Xeon family 6 model 207, without the calls). The edges' side was not timed.
