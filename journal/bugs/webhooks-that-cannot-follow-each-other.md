# Two origins sent webhooks that cannot follow each other

State: fixed

Found by: a model tester that checked clients' records against the promises

**How it shows.** After faults of origins, `stream.takeover` followed `stream.ended`. One end could also come twice, under two IDs.

**Cause.** Origins look at different moments, so one counted an outage as an end and a start, and the other as a takeover. The start and the takeover share an ID, so the receiver had the takeover, and 15 s later the end. An ID depends on the event before it, so later ends differed too.

**The fix.** Origins [pass on each event before they send it](webhook-sent-before-it-was-stored.md). After every change, `History.reconcile` fits the pending events to the last eight settled ones. It drops an event that repeats the state before it, and an end that a delivered event rules out. It gives a live event its type by the one before it. A session that only a dead origin knew gets its end when that origin is back.

**A second cause.** Seed 12 of `webhooks-at-random` failed at 79360624. An origin that was back from a cut reached an edge before the other origins, heard `not-live`, and ended a session that had long been taken over.
An origin now waits 15 s with such an end, unless all origins have answered or an edge takes the silent ones for dead. So a cut between origins alone delays ends by that much.
`TestAnOriginThatIsBackFromACutWaitsForTheOthersBeforeItEndsAStream` shows it.
The first form of this fix also held ends back at an origin that had only heard of a dead one (redo-4, found by a model tester of the fix). `TestAnOriginThatNeverMetADeadOneDelaysNoEnd` covers that.

**What 0.7.1 took to be unfixable.** Two origins that both reach the receiver, and not each other, cannot know what the other has sent. They would have to send nothing. The manual says that their events interleave, and the state is right after the heal.

**Cost.** An outage that only one origin counted is not reported if the other's takeover was delivered first.

**Tests.** `TestATakeoverNeverFollowsAnEnd`, `TestOriginsThatWereApartReportOneEndOnce`, `TestASessionThatOnlyADeadOriginKnewGetsItsEnd`, and the schedule `webhooks-at-random`. `TestKnownIssues/webhooks-interleave-in-a-split` was expected to fail. A start followed a start in 20 of its 20 seeds.

**Review.** A model reviewer who did not write the change found `TestEveryEventIsDeliveredWhateverOriginsMiss` looser. It excuses 54 of 3,365 events, so its old form cannot pass with this fix.
Of those, 35 repeat the receiver's state, 7 are ends before a takeover, and 12 are ends before another end. The last excuse is too wide. In seeds 190 and 244 of 500, the end of the session that the receiver has on air is dropped, and the end that it gets names another session.
The stream's state is right, but the manual says that an end names the last sender. That is fixed: an end that names the last sender displaces a pending one that does not, and follows a delivered one. `TestAnEndIsNotDroppedForThatOfAnotherSession` shows it.

**The rest, fixed in 0.8.0.** What was called unfixable is fixed by having one side send nothing until the heal. See [the decision](../one-side-sends-webhooks.md). The schedule `webhooks-of-both-sides` replaces the expected failure. It has the same check, and also draws the sides, a cut between the origins alone, the order of the senders and the times, and goes on through the heal.
