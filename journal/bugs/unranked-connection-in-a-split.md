# A split let two origins ask one encoder together

Ids: leads-10 of f187c207, last-4, claim-1, claim-3, claim-6

State: partly fixed

Found by: a model tester (leads, and the latest fixes)

**How it showed.** An encoder with one connection without a priority, and a standby at -1, got keyframe requests 0.01 s apart.

**Cause.** The first needs no permit until it hears of another, and the split kept it from hearing.

**Fix.** No request goes without the voters' word, unless the sender says `encoder=own` or is [a lone browser](lone-sender-needs-voters.md). A lone sender's origin claims its stream in every roll call, and a voter grants no permit for a claimed stream.
The sender is asked while the voters that have not accepted the claim are no majority. Nothing rests on noticing a split, or on what an origin remembers.

**Tries that failed.**

- At first no sender of priority 0 or less was asked during a suspected split. One dead machine looks like a split, so a standby that makes keyframes only when asked never took over (turn-2).
- Then three rules went by when each sender began, and by what its origin had heard. They missed a positive priority, sides that had never met, and an origin that had restarted (last-4). They are deleted.
- A permit for each request of a lone sender was dropped on paper. With two voters, the loss of either would stop all requests. Half of the voters are enough to keep a majority from forming.
- Claims at first barred only permits. Two tests then showed requests together on two connections without a priority, which their checker used to excuse. A claim now waits for an earlier one that is still being renewed.
- A dead origin's claim at first barred every permit. A lone sender that was back at once needs permits for 5 s, and froze for 5.7 s. Such a claim now bars only senders with a priority.
- A voter at first counted as stopped, for good, once it had closed its connection. That missed drained ones (claim-1), and counted one that had restarted beyond a split (claim-3). Its address must now keep refusing connections.
- A session that its sender had left went on claiming until it timed out, and its successor was not asked for 8.8 s (claim-6). A claim now lasts only while the sender is heard.

**Cost.** A lone sender is not asked once most voters have been silent for 30 s, or if it begins while they are. Voters whose machines refuse connections do not count as silent. A firewall that rejects passes for that only if the origin had no open connection to the voter.
A sender with a priority that connects after a lone sender's origin has failed is not asked for up to 62 s. A roll call grows by about 18 bytes for each lone sender.

**What that left.** Two connections that both lack a priority could be asked together for 30 s of a split, or throughout if each side has half of the voters. A whole fleet closes one of the two, so the manual has no such set-up.
The later one's origin sees just what it would if the first origin had died, and the sender had connected again. So one of the two origins must give up something that is promised after the loss of one machine:

| Rule | What it breaks |
|---|---|
| The later one waits for the first claim to lapse | A lone sender whose origin's machine is lost goes unasked for 62 s. Its first keyframe falls in its trail, so one that makes no other is dark for as long |
| The first one stops as soon as it misses a roll call | A voter's pause of a second stops all requests. A request that its path still holds can meet the other's anyway |
| Half of the voters are not enough for a claim | With two voters, the loss of one stops all requests |

None is taken. Each would break P5 or P6 at an ordinary fault, for a set-up that f187c207 excluded too, and that works only while the fleet is split.

**The first and the third rule were then built together** ([the patch](../claims-that-await-a-lapse.patch)). `TestTwoLoneConnectionsAreAskedInTurnAcrossASplit` passed, and five tests of ordinary faults failed:

| Test | With the patch |
|---|---|
| `TestALoneSenderNeedsNoMajorityAndWaitsForEachReceipt` | No request left in 10 s |
| `TestOfTwoLoneConnectionsTheLaterIsAskedOnceTheOthersOriginIsSilent`, `TestASilentSessionsClaimDoesNotHoldUpItsSuccessor`, `TestALoneSenderThatRestartsDoesNotWaitForItsOldSessionsReceipt` | The successor was not asked within its 2.5 or 3 s |
| `TestARestartCostsAnEncoderThatCanBeAskedOnlyTheDefaultTrail` | The video froze for 8 s, where 3.1 s is allowed |

**Why no rule keeps all the promises.** Take two voters, each beside an origin, and an encoder that makes keyframes only when asked.

1. B's machine is lost. A has the only connection, and P5 needs it to ask within seconds whenever a viewer fails over.
2. A's machine is lost, and the encoder connects to B. Then B must do so.
3. The link between them is cut, and the encoder makes a second connection to B.

In 3, A gets the same messages as in 1, and B the same as in 2. So if viewers fail over on both sides at once, both ask. One of P3 and P5 must give way in one of the three, and the third is the one that a priority prevents.

Two further rules were dropped on paper. A claim that counts for 3 s in place of 30 s would cost the successor little, but mends only splits in which one side has a majority, and stops requests at any pause of a single voter.
Taking turns in slots that count from the encoder's last keyframe needs no word between the sides, but holds only for an encoder that answers within a slot.

**That proof holds only for fewer than three voters.** It also needs P6, and not P5. Sides with one clock could take turns, each once in 4.1 s, which keeps P5's 5 s but not the 3 s of a viewer who has lost a frame.
With three voters, A in history 1 still has a majority, so it can tell 1 from 3. All that must give way there is the asking on a minority's side, which senders with a priority already go without.

| Rule for three or more voters | Other tests of `permit` that fail, beside that of asking on a minority's side |
|---|---|
| Lone senders take permits | Five. A successor waits 33 s for its old session's open request |
| A claim counts for 1.5 s, which the regular roll calls renew | One. The successor of a dead origin waits for over 3 s |
| **A claim counts for 0.7 s, and is renewed when a request is due** | None |

So a request now needs most of the running voters to have accepted the claim within 0.7 s. A voter accepts a later claim 2.75 s after it last heard the earlier one, which then loses its seniority.
Random splits showed one more hole: a voter that was copying another's lists took the aged copy of a claim for a withdrawn one.
A successor that needs permits at first froze for up to 4.3 s, since voters told it to wait a minute and it polled at random. They now tell it when the 2.75 s end.

With real processes and three voters, 11 of 25 requests came under 2 s after another before the change, and none of 13 after it.

This costs a lone sender a round trip to the voters on three requests in ten, and its requests on a minority's side. A dead origin's claim bars a successor for 2.75 s in place of 1.5 s, of which a new session waits 2.05 s anyway.
No receipt crosses a split, so the first origin's last request can still meet the other's first if its path delays it.

A claim also counts at a voter that has stopped or is catching up, after 2.75 s. That voter may have forgotten a permit, which matters only if a path holds that request for longer during a split.
Likewise, a restarted voter that can copy from no other votes after 33 s, which outlasts a claim but not a request that is held after its end.

**Tests.** `permit/claim_test.go`, in which `TestTwoLoneConnectionsAreAskedInTurnAcrossASplit` now passes, and its form `...OfTwoVoters` is expected to fail.
A test that required requests on a minority's side for 24 s is now `TestAClaimPassesToTheMajorityOfASplit`, which forbids them. `TestALoneSenderIsAskedThroughTheSilenceOfAnyOneVoter` keeps its limit for the loss of one machine.
`TestASenderThatNeedsNoPermitIsAskedWithoutAMajority` required them too, and its sender without a priority now has its own encoder, as a browser does. Neither change has had a second reader. In `treesim`, `TestAnUnrankedConnectionIsAskedInTurnWithAHigherOneBeyondASplit`,
`TestAnOriginThatRestartsInASplitDoesNotAskBesideTheStandby` and `TestAnUnrankedConnectionIsAskedInTurnBetweenSidesThatNeverMet`.

**Review.** A model reviewer who did not write the change accepted `TestALoneSenderNeedsNoMajorityAndWaitsForEachReceipt`. The old test required requests on a minority's side, which is this bug, and the checks of receipts are unchanged.
`treesim` is stricter without its excuse for unranked connections. The rigs of `origin` now use `encoder=own`, so only the tests of `permit`, `treesim` and whole nodes meet claims.

**Review.** A model reviewer who did not write the change read the two tests that no longer require requests on a minority's side. The old demand and P3 cannot both hold: the majority cannot tell that split from a death, so it must be free to ask.
The first test now forbids those requests, which is a stricter check of P3 and a weaker promise of keyframes. The second no longer covers a lone sender without `encoder=own`, which `TestALoneSenderIsAskedThroughTheSilenceOfAnyOneVoter` does for the loss of one voter.
