# The last round of a loop was taken for a trail

Ids: cascade-13, gateway-20 of f187c207

State: partly fixed

Found by: a model tester (cascade, and gateway)

**How it showed.** An encoder that reconnected in a looped clip stayed off the air for a whole round.

**Cause.** Its first keyframe matched the same one of the last round.

**Fix.** While the samples on air are seen to recur, a match with one from before the sender connected is ignored. Ignoring every such match would let a delayed copy of live pictures repeat them.

At first the loop was forgotten at each new sender, so a second reconnect within a round still cost one (turn-5, from a model tester of senders). Its samples are now kept.

The random faults of loops then found the opposite mistake, in seed 152. In a loop of 4 s, a connection that trailed by 2.5 s brought a skipped picture, which matched the next round. It seemed to lead, and repeated 2 s. A lead of over a second now replaces the default trail only after two matches, and not once samples recur.

**Cost.** A delayed copy that connects during a loop is measured only once it brings a picture that was aired after it connected.

**What is left.** An origin that has not seen the clip recur cannot tell it from a delayed copy. So an encoder that is away just as its first round ends still waits for a round.

**Tests.** `TestAnEncoderThatRestartsInALoopIsBackAtOnce` and `TestRandomFaultsOfLoopsAndSendersThatStateNothing`. `TestAnEncoderThatIsAwayAsItsLoopFirstEndsIsBackAtOnce` is expected to fail.
