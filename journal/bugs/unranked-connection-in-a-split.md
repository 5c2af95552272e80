# A split let two origins ask one encoder together

Ids: leads-10 of f187c207

State: partly fixed

Found by: a model tester (leads)

**How it showed.** An encoder with one connection without a priority, and a standby at -1, got keyframe requests 0.01 s apart.

**Cause.** The first needs no permit until it hears of another, and the split kept it from hearing.

**Fix.** During a suspected split, a sender of priority 0 or less is not asked if it began during the split and has heard of no other sender. One without a priority waits a window if it began as the split did, and needs permits if its stream has had a sender with a priority. Requiring permits of every lone sender would leave it without keyframes whenever one of two machines dies.

**A try that failed (turn-2).** At first no such sender was asked. One dead machine looks like a split, so a standby that makes keyframes only when asked then never took over. A model tester (senders) found that. A standby from before the split is known on the other side, so permits cover it.

**Cost.** A lone sender with such a priority that begins within an hour of a machine's silent death needs periodic keyframes, or `encoder=own`.

**What is left.** Sides that have never met suspect no split. A connection without a priority is also not covered beside one with a positive priority that its origin has never heard of. Each origin then sees just what it would if its sender were alone and a machine had died. So one of the two kinds of lone sender would have to go without requests after a machine's death, which the failed try has shown to be the worse bug.

An origin that restarts during a split has forgotten the standby, and so asks beside it too (last-4, from a model tester of the latest fixes). The failed try had covered that. `TestAnOriginThatRestartsInASplitDoesNotAskBesideTheStandby` is expected to fail.

**Tests.** `TestAnEncoderThatStartsInASplitWithOneUnrankedConnectionIsAskedInTurn` and `TestAStandbyWithoutAPositivePriorityIsAskedAfterAMachineIsLost`. `TestAnUnrankedConnectionIsAskedInTurnWithAHigherOneBeyondASplit` is expected to fail.
