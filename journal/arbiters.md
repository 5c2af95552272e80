# Who decides between an edge and its backup

**Problem.** With one arbiter for each pact, a backup and an arbiter that failed together stopped a healthy edge's viewers. Without migration that double failure cost them nothing.
The schedule `side-stops`, which kills half of a small fleet, failed in about half of its seeds. The order of [precedence](session-ownership.md) stands: an owner that nobody can vouch for stops. So the aim was to make that rare.

## The options

A dead half and a half behind a cut look the same. Whatever lets the owner go on without some nodes makes the backup need one of those very nodes. The table is reasoned, and only the first and last rows were run.
Its fleet has two origins and four edges.

| Arbiters | The backup and one other node fail: the owner goes on | The owner and an origin fail: the backup takes over | An origin and half of the edges stop: the owner goes on |
|---|---|---|---|
| One origin | Unless it is that one | Unless it is that one | Half of the time |
| The node that feeds the owner | Unless it is that one | Unless it is that one | Half of the time: an edge survives its parent, so they share no fate |
| A majority of two origins and an edge | Yes | Yes | Half of the time |
| The owner needs either origin, and the backup both | Yes | Never | Yes |
| A closed connection as proof of death | For kills | For kills | For kills, but the keys' safety would rest on TCP, proxies and a clock |
| **Origins and relays vote, ties favour the owner, edges break ties** | Yes | Yes | Yes: 80 of 80 seeds with two to eight edges |

Edges only break ties, because operators stop them by the dozen. With edges as ordinary voters, the loss of three at once would block takeovers that two healthy origins could decide.
What is left is [the loss of most of a panel](bugs/backup-and-arbiter-fail-together.md) together with the backup.

A fleet of two nodes has an empty panel, which always decides for the owner. Its backups can be handed sessions, and never take one. The other way round, a crash of the backup would stop the owner.

## Pauses and stalls

After a pause of the whole fleet for 0.9 s, 1 and 3 of 12 stock viewers had no video for good. Those runs were not traced, but the code had three faults that fit, and each is now gone.

| Fault | Now |
|---|---|
| Each side counted its own pause as the other's silence, and claimed on waking | Silence is measured on a clock that leaves out the process's own stalls |
| A waking edge took its feed for lost, and handed its sessions over | It waits 1 s after a stall |
| A hand-over travelled with its pact's renewal. If the owner won that pact first, the message was dropped, and neither edge had the session | A hand-over needs no pact, and is sent until it is confirmed |

Ten real pauses of seven nodes, from 0.3 to 1.5 s, now cost 24 stock viewers at most 0.2 s more than the pause. None migrated.

One edge that stalls alone cannot be told from one whose machine has died, and the audio's gap is to stay under 0.5 s. A patience of 400 ms gave gaps of 503 ms in 2 of 60 seeds, so it is 370 ms.
Two hints help, and safety rests on neither. A closed connection shortens the wait. A gap of 200 ms between renewals lengthens it to 900 ms for the next 30 s, so a busy machine's stalls of up to 700 ms move nobody (`migrate-edge-stutters`).

## Wrong guesses

| Guess | What happened | Now |
|---|---|---|
| A renewal need not repeat the two processes, since its request names them | A paused owner woke after its backup had taken over and been restarted. It addressed the new process, which built the pact from its own name and released it. Both edges sent, and the tap found reused indexes in 3 of 60 seeds. The model could not see it, since it does not run the messages | The renewal carries the whole pact. `migrate-owner-wakes-late` tries that case |
| A lease of 400 ms keeps the audio's gap under 0.5 s | In a crowd it was 500 to 570 ms, because the backup also waits for proof that a frame is later than the lease | 300 ms |
| The moment without cover between two pacts is too short to matter | The first lease waited for the next renewal. 3 of 100 seeds killed the owner just then | The next pact opens at once, and that lease is sent at once |

## A paused process is not a dead machine

With a patience of 370 ms, a process that was stopped for 0.6 s lost all its sessions, and `overload/hiccup` no longer limited that. Each such migration costs a keyframe, a drop to the lowest layer and one of three jumps.

The two cases can be told apart, because the kernel of a stopped process still accepts connections. After 220 ms of silence the backup connects to the owner's link port. If that succeeds, it waits 800 ms.

| Fault | Before | Now |
|---|---|---|
| A pause of 0.6 s (`overload/hiccup`) or 0.5 s (`faults/edge-short-pause`) | Sessions migrated | None did, in one run each |
| A long pause: stock clients' audio gap | Under 0.5 s | 0.69 to 0.73 s in one run, and 0.93 s at most in the simulation |
| A kill, a cut or a dead machine | Under 0.5 s | The same |

At 900 ms, a second backup took over 20 ms after our clients had asked again. A virtual machine that is stopped as a whole still looks dead, and a cut behind a TCP proxy looks like a pause.
