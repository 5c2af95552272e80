# Revoking through the admin API

**Problem.** Revoking meant copying a file to every node. A revocation that the API has confirmed must reach a node that was down, and survive a restart of all nodes. Nodes had no disk.

| Option | Verdict |
|---|---|
| Every node appends to its `--revoked-file` | That file is often read-only, as in Kubernetes, or is overwritten by configuration management. A node cannot tell a line that the operator took out from one that it has missed |
| Gossip | It says nothing of what is on disk, nor when a new node has heard all |
| Raft | A leader, a log and a large dependency, for changes that need no order across holders |
| A register for each holder, kept by a majority of the voters | Chosen. The voters are a fixed list already. A change reads a majority, takes a higher stamp, and is written to all nodes |

## Who may answer

A node that starts reads a majority of the voters before it accepts a token. A voter that has started may have an old or empty disk, so it does not count towards that majority until it has caught up itself.
After a restart of most voters there is no such majority, so an answer from all of them also does.

At first a voter's file said that it had once caught up, and a voter with such a file counted at once. A disk that is restored from a backup says the same.
If that voter, and one that had missed a change, started while the third was down, doors admitted a holder whose revocation had been confirmed.

| Option | Verdict |
|---|---|
| Trust the file, and tell operators to delete it after a restore | It gives a wrong answer when they forget |
| Detect a restore by the file's inode and change time | A snapshot of the disk keeps both |
| Confirm a change only once every voter has it | Nobody could be revoked while one voter is down |
| **Trust no disk until its process has caught up** | Chosen. If one voter is dead and another restarts, doors that start must wait until the dead one runs again. An empty disk will do for it |

Only the check of a token waits. An edge that has not caught up still takes viewers from doors that have, so a restart during the loss of the voters costs no seats.
A fleet in which most voters are known to have no directory can have confirmed nothing, so it does not wait.

## A wrong guess

I let a node refuse from its own disk before it had caught up, thinking that a refusal is always safe. The schedule `revocations` failed on about half of its seeds: a node that had missed an undo told the holder `revoked`, which players take as final.
Now such a node says `unavailable` to everybody.

## When every voter loses its disk

At first entries flowed only from the voters. If all came back empty, their doors and every node that started later admitted revoked holders for good, while the older nodes refused them.

Now a fetch carries the caller's name and a digest of its list. A caller that has read everything and still differs must hold more, so the voter fetches from it in turn. Equal digests also spare a restarted node the whole list.

| To close the time before the first such call | Result |
|---|---|
| A voter reads every member before it counts | One of 8 seeds failed. The voters had found each other, but gossip had not yet told them of any other member |
| Every voter waits after every start | Not built. A lone node's restart would cost its viewers 3 s more |
| **A voter that finds no file waits 3 s, unless a majority has caught up** | Chosen. Only a new fleet pays, once |

## Leases

With a directory by default, every fleet may have revocations, so not knowing can no longer pass for an empty list. A node accepts tokens only once it has read a quorum, and new holders only for a day after its last such reading.
Failovers and reconnecting senders are exempt, or a fleet without a majority would lose its event a day later. A sender shows that by a session's ID, or by having been admitted at that door, since stock encoders state nothing.

The 3 s for which voters collect then came to every lone node, and a stock encoder that started with it was refused. A node that lacks no voter now holds such a request until it knows.

A held offer then looked stale to the door's intake, which refused it after all. The hold is now left out of an offer's age, and `/readyz` waits for its end.

A seed behind NAT, or given as `127.0.0.1` while it advertises another address, names no member. Such a node would have taken no token for ever, so it reads a member that says that it votes. It cannot confirm a change.

A new fleet with two of its three voters no longer serves, though it did without directories. It looks exactly like one whose third voter is away with the only disk that is left, so I kept it shut.

## A start without every voter

One dead machine kept all doors shut after a power cut. If W of N disks confirm a change, N - W + 2 of them have it on two, of which one may be old. With three voters that is all three.

| Option | Verdict |
|---|---|
| Start from two of three voters | Wrong if one missed the change and the other has an old disk |
| Count any four disks that have the list | They need not overlap the three that confirmed |
| Confirm at all nodes but two | A large fleet always has more than two away |
| One record that names the two other keepers | A reader with an old record trusts disks that later changes no longer reach |
| **Sets of five that never change, each with a stage** | Chosen. A set is trusted only once its majority has everything, and changes need it until its majority knows that it is retired |

Five voters need no set. I meant to give a lone voter four others as well. But if those are retired together, either nobody can be revoked, or the voter goes on alone, and the four may later start without it on their old list.
So a set exists only where the voters alone are its majority. Its price is that nothing can be revoked while one voter and both other keepers are down.
In return, any three keepers that have caught up also let a door start, where it took two of the three voters.

With 12 processes, one voter of three missing and 71 viewers, video was back a median of 3.7 s after the last node started, and 5.1 s at worst. Before, it had not come back after 150 s.

## Limits that I accepted

- A change is lost only if every node has lost it. If the only nodes that have it are away, or two keepers start from old backups, doors admit the holder until such a node calls a voter.
- A running node that is cut off goes on with the list that it has, for a day. The reply names the nodes that were not reached.
- An undone revocation keeps its entry, since a node that was down would otherwise bring it back.
- Each change rewrites the file. That is simple and atomic, and changes are rare.
- Release 0.7.1 confirms a change at the voters alone, so a fleet has no set while it has such a node.

## Review

**Review.** A model reviewer who did not write the change compared its tests with those of 1483a7da.

| Test | Verdict |
|---|---|
| Five that now set `CaughtUp` | Their assertions are the same, and a start without voters has tests of its own. The case of `TestANodeWhoseSeedsAreDownServesAlone` that has no seed needs no shortcut, and has lost it |
| The roll's | As strict. They add a kill, a delayed call and a slow clock |
| The expected failure about a week's cut | Its successor checked the roll for only two days, and now does for six. After a week, a node that is still cut off is not named, and still serves those who return to it |
| That of the retired key | Stricter, since the removed secret now makes no ticket. It had lost another fleet's ticket, which is back, beside one for another broadcast |

The schedules `revocations-lease`, `-missed-drain`, `-lone-start`, `-cold-start-of-twelve` and `-keepers-replaced` each passed 200 seeds.

Real processes went through cold starts with one old disk and one missing machine, pauses, and `revoke` during rolling restarts, in fleets of three and five, one of them mixed with 0.7.1. Of about 22,000 verdicts on tokens, none contradicted any of 99 confirmed changes.
Three machines rolled from 0.7.1 without state directories, back, and forward again, and no running door refused a good token.
A wall clock that stepped forward by 25 hours made a healthy door say `unavailable` for 0.7 s, until its next reading.
