# A rush of viewers during a fault is sometimes answered late or wrongly

Ids: none; N49 of f187c207

State: partly fixed

Found by: dark-until-next-check.md

**How it showed.** The simulation's `medley` broke P4 or P5 in 20 of its first 4,000 seeds. Any change gives every seed another run, so any change could fail CI.

| Seen | Cause | Fix |
|---|---|---|
| A newcomer was told `full` as a paused door woke | The door placed offers that had waited 4 s, and they took the other edge's joins. Linux drops such new connections, but not requests on open ones, as a balancer's are. The simulation dropped neither | An offer that has waited 2 s is refused, on any connection. A granted offer that ends before its handshake gives its share of the path back |
| A newcomer was seated twice at an edge that was cut from its viewers | Everyone could go back once, which was meant for movers whose edge had only stood still | Only a mover goes back. Others are told `unavailable` |
| An edge that was healed seated twice what it carries, and shed half | Lapsed offers that connected late were held to `--seats` alone | They must also fit what the edge carries |
| `full` for the processor, judged false | The judge was wrong. It reads whole seconds, and the crowd had left or the run had ended within one. The viewers seated at that moment needed more than half the core | In those two cases it counts those who played |
| `queued` or `full` after a takeover on a stated path, judged false | An edge gives newcomers nothing of what its movers need to get their layers back, so it was full while it sent little. The judge saw only what was sent | None. Counting what those movers are owed made the judge looser, and was undone |
| A newcomer had no reason, though a door had told it `full` in time | Its silent edge had spoken again, without a picture. That called the search off, and the Go client dropped the refusal | The Go client reports such a refusal until its first frame. The player still drops one that comes after it has called its search off |

**Open.** After the first four fixes, 8 of the first 2,500 seeds failed.

- Six are on paths that must be learnt. The four that we read are a flood at an edge that has just been restarted or healed, and so knows nothing of its path: see collapse.md. Rarely it is the processor that is not known.
- In one, two doors of four were down, so a viewer's fourth offer was the first to be answered, and by an edge that was cut from its viewers. Its client said `door-busy`, which the judge takes only of HTTPS.
- In one, a door that could send but not hear passed a crowd on to the other edge. The answers were lost, and held its seats for 1.5 s, in which others were told `full`. See offers-that-never-connect.md.

After the last two fixes in the table, 7 of the first 2,500 seeds fail. Four are a flood on an unstated path while an edge is cut from its viewers.
Two are one viewer told `full`: as a crowd vanishes, or as a paused edge wakes. One is `queued` beside two edges that seem full for their earlier viewers' layers, which the judge does not count.

**Tried.** Not placing an offer whose client has hung up changed nothing: those clients were still waiting. Not sending an offer that is a second old to a doubted edge
changed nothing either, since the time had gone at other doors. Both were taken out.

**Cost.** A newcomer that has failed at a doubted edge is kept from it until another viewer reaches it, or for up to 6 s after the last failure there. Meanwhile it asks more often than after `full`.

**Tests.** `door-wakes` in `internal/sim`, of whose 20 seeds 14 fail without the fix. `TestARequestOnAnOpenConnectionIsStaleAfterAPause` in `intake`, "unless it has never played" of `TestOneOffer` in `placement`,
`TestARefusalThatComesAfterTheEdgeWokeIsToldUntilThereIsAPicture` in `viewer`,
and `TestAnOfferThatEndsUnconnectedGivesBackItsShareOfThePath` and `TestOffersWithoutASeatConnectOnlyAsFarAsTheEdgeCarriesThem` in `edge`. `rush-follows-a-death` was an expected failure until [movers came back sooner](#a-mover-that-hears-measuring-comes-back-sooner), and now passes 200 seeds.

**Review.** A model reviewer who did not write the change found that the simulation's judge has become looser here. `hadRoom` and `wasUsedUp` now count as used the bits that viewers who have failed over would need for their top layer (`owedBits`).
So a refusal at an edge whose path is mostly idle can pass as true, for as long as those viewers stay low, and whatever keeps them there. The manual now allows such a refusal too, which reads P4 more weakly than f187c207 did.
The old checks pass all the usual seeds of `medley`, and also 48 and 438, for which the change was made. They fail 335 and 1398, which the new ones excuse. The reviewer does not accept the change, and advises removing `owedBits`. It has been removed, with the line in the manual.

Since a refusal no longer excuses a failover beside room, one of `medley`'s 170 seeds breaks P5 in the same way: a dead edge's viewers hear `measuring` at a path that is under half used, and are back after 6.8 s.
The expected failure covers that, and the seeds that must pass are held to every other check.

## Under the stricter checks

| Seen | Cause | Fix |
|---|---|---|
| A dead edge's viewers heard `measuring` once, and were back after 6.8 s | Their `Retry-After` grew with a crowd of newcomers | It grows only with others who are failing over |
| `full` at 39% of a stated path, after a takeover | A crowd's newest viewers counted as settled once they had migrated, so their top layers were promised | A session that migrates in its first 10 s stays a newcomer's |
| Viewers who failed over heard `queued` for 3 to 5 s. The last fix made that likelier, since the edge was no longer closed to newcomers | They were told to come back after 0.2 s, and the next credit went to whichever newcomer was in line by then | The first two at each door wait for that credit, for up to 1.6 s |

The checker was wrong in two cases. It gave no time to a refused viewer whose earlier offer was then granted, and it missed seats that were taken only between two of its samples.

**Open.** Before the second of those corrections, 7 of the first 800 seeds failed. Four are newcomers without a reason for over 3 s. In the two that we read, a flood met an edge that was cut from its viewers: the offer
took 1.6 s at the doors, was granted at that edge, and failed only after the 3 s. One is `measuring` in a failover, and one is `full` at 39% just after a takeover. There was no time for these.
`tight-kickoff` and `handshake-rush` passed 24 seeds each, which is too few to show their rare failures. Nothing was tried for those.

**Tests.** `TestARefusedMoverDoesNotWaitBehindACrowdOfNewcomers`, `TestANewcomerThatMigratesIsPromisedOnlyItsLowestLayers` and `TestAMoverGetsTheNextCreditOfASlowEdgeAheadOfACrowd`.

**Review.** A model reviewer who did not write the change read both corrections of the checker. `reasonsCover` is right to give a granted offer its 3 s, and is stricter than at f187c207, where one refusal excused any wait.
`wasFullUnmeasured` was wrong to miss seats between samples, but is now a little looser than it need be: it also counts a viewer whose last session there has lapsed or been shed. That applies only as viewers leave or the run ends.
`medley` and `selective-medley` excuse `measuring` in a failover, which f187c207 did not check. Their usual seeds passed once without that excuse. It stays, because about one seed in 800 shows the bug, and any change moves the seeds.

## The rest, by cause

At 537d7b58, 14 of the first 2,000 seeds fail, none of them among the 170 that must pass.

| Seeds | Seen | What the traces show |
|---|---|---|
| 259, 662, 758, 769, 1243, 1812 | A newcomer has no reason in 3 s | After about 1.5 s at the doors, it is granted at an edge that is cut from its viewers, or just was. The Go client's wait for a first answer grows with the time that the offer took, its time in line included. So in 259, 662 and 1243 it gives up only after the 3 s, and then hears `unavailable` at once |
| 882, 922, 1170, 1578, 1904 | A failover is refused as `queued` or `busy` beside room | The viewer first asks 1.7 to 2.9 s after its picture stopped, is refused, and stays away for 1.1 to 2.3 s more. 1904 was not read |
| 367, 1071 | `full` on a stated path after an edge's death | In 367 the path is about 40% used. The cause was not traced |
| 945 | A newcomer's picture comes after 3.1 s | Its client says `packet-loss` in time, which this schedule does not take as a reason |

Two schedules now make the first two rows common, so that a fix can be measured: `edge-fails-in-a-rush` and `edge-heals-in-a-rush`.

| Cause | Fix | Failing seeds |
|---|---|---|
| A mover went first only in its own door's line. Newcomers at other doors took the edge's credit, and their debt kept it waiting | A mover may overdraw by four joins for each door (`placement/credit.go`) | `edge-fails-in-a-rush`: about half, then 0 of 100 |
| The Go client took an offer's time in line for a long path | The door states that time in `Spillway-Held`, and it lengthens the wait only up to 1 s. The player's wait is a fixed 1 s, so it never had this mistake | `edge-heals-in-a-rush`: 38 of 60, then 27 |
| After a failed session, a newcomer's next offer could wait for 1.6 s again | It waits for 0.3 s | 27, then 25 |
| Offers that had lapsed in a cut connected together, past the bound on growth over an unproven path | They are held to that bound too (`arrivalLimit`) | 25, then 23. The viewers in them fell from 346 to 262 |

The steps from 27 to 23 are within the noise of 60 seeds. Those two fixes were kept because traces showed their causes.

**Tried.** An overdraft of two joins left 36 failing seeds of 120, and letting eight movers wait at each door, in place of two, left 31 of 100.
Keeping the bound on growth for 20 s after an edge had lost its viewers gained nothing (29 of 60 against 27, and 21 against 23), and was taken out.
At first a mover could not overdraw on a path that is only estimated. Seed 41 of `fallback-edge-fails` then failed, and `collapse-movers` gained nothing: 7 seeds of 20 failed either way.
A mover stays away for at least 2 s after `measuring`. Giving it a turn from 0.5 s was taken out too: in `collapse-movers`, 48 seated viewers a seed then froze, against about 20.

**Cost.** Newcomers make up for the overdraft, so they wait longer just after a failure. A newcomer whose first session failed may be refused where a longer wait would have seated it.
A provisional grant can now end at its handshake for the bound on growth, and its viewer asks again. That probably made one viewer late in seed 1377 of `medley`.

**Open.** Before movers could overdraw on an estimated path, 5 of the first 2,000 seeds of `medley` fail. Seven more show only the excused `measuring` in a failover, where four did just before them.
In one of the five, a crowd overfilled a processor. In another, a newcomer was given a turn of 6 s behind a crowd that had just vanished.
An edge that heals under a flood still overflows a path that it does not know, which is the remaining third of `edge-heals-in-a-rush`.
The two causes of `full` on a stated path are traced, and have no fix. Earlier viewers' top layers are promised before a keyframe lets them rise.
And while a neighbour is paused, an edge's calls to other nodes grow from about 120 to 320 segments a second. At 600 bytes each, that is charged as 40% of a path of 4 Mbit/s.

**Tests.** `edge-fails-in-a-rush`, `TestMoversAtOneDoorGoBeforeTheCrowdsAtOthers`, `TestHowLongAnOfferIsHeld`, `TestTimeInLineIsNotTakenForALongPath` and `TestOffersWithoutASeatConnectOnlyAsFarAsThePathIsProven`.
`TestAnAnswerSaysHowLongItsOfferWasHeld` in `node` covers the header. `TestKnownIssues/an-edge-heals-under-a-flood` is expected to fail.

**Review.** A model reviewer who did not write the change read the tests of these last fixes. They only add cases, and `medley`'s expected failure is as it was. The new `edge-heals-in-a-rush` runs only as an expected failure, and also excuses long gaps and refused failovers.

## An offer that has waited goes to no doubted edge

Of 2,000 fresh seeds of `medley`, 10 failed. In three, a newcomer had waited about 1.6 s in the lines of two edges, was refused by both, and was then granted at the third, which viewers could not reach.
A door now leaves such an edge out once an offer has a refusal in hand and is 0.7 s old. In `an-edge-is-cut-under-a-flood`, which provokes it, that took the failing seeds from 35 of 100 to 21.

**A door said "queued" while a reply was overdue.** Its one call to an edge had been lost on a full path, and for the rest of the credit's life it answered that the edge admitted at its declared rate. That failed `paused-edge-wakes` in 1 of 174 seeds.
It now says so only for half a second after the credit's pause, and then waits for the reply.

## A mover that hears `measuring` comes back sooner

Seed 3 of `an-edge-is-cut-under-a-flood` had movers told `unavailable`, because of the cut edge, while the two others were only measuring their paths. These are 40 seeds of it.

| A mover at a measuring edge | Seeds with a failover refused beside room | Viewers |
|---|---|---|
| Hears `unavailable` if it has failed to reach another edge, and otherwise `measuring` | 6 | 14 |
| Always hears `measuring`, and waits the usual 2 s | 11 | 79 |
| **Hears `measuring`, with a `wait_ms` of 400** | 1 | 4 |

The truer word alone made it worse, since it keeps a client from all doors. With either change, one other seed has one viewer with a long gap and no reason, which was not traced. Seed 3 still has four such movers, so the issue stays open.
