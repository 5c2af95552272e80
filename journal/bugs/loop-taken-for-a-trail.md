# The last round of a loop was taken for a trail

Ids: cascade-13, gateway-20 of f187c207

State: fixed

Found by: a model tester (cascade, and gateway)

**How it showed.** An encoder that reconnected in a looped clip stayed off the air for a whole round.

**Cause.** Its first keyframe matched the same one of the last round.

**Fix.** While the samples on air are seen to recur, a match with one from before the sender connected is ignored. Ignoring every such match would let a delayed copy of live pictures repeat them.

At first the loop was forgotten at each new sender, so a second reconnect within a round still cost one (turn-5, from a model tester of senders). Its samples are now kept.

The random faults of loops then found the opposite mistake, in seed 152. In a loop of 4 s, a connection that trailed by 2.5 s brought a skipped picture, which matched the next round. It seemed to lead, and repeated 2 s. A lead of over a second now replaces the default trail only after two matches, and not once samples recur.

**Cost.** A delayed copy that connects during a loop is measured only once it brings a picture that was aired after it connected.

An encoder that was away just as its first round ended still waited for a round, since the clip had not been seen to recur.
If it states a trail, and connects after the last frame on air, a match that is over 10 s beyond that trail is now taken for a loop. A delayed copy that understates its trail by so much repeats the excess, as the manual says.

**The limit.** For a sender that states nothing, no fix is possible. In one history, a clip of 20 s starts its second round. In the other, a copy of the feed that is 20 s late takes over.
Both bring the same bytes at the same times until the 20 s are over, so any rule that shows the first repeats the second. It waits, and `trail=0` spares it that.

**Tests.** `TestAnEncoderThatRestartsInALoopIsBackAtOnce`, `TestAnEncoderThatIsAwayAsItsLoopFirstEndsIsBackAtOnce` and `TestRandomFaultsOfLoopsAndSendersThatStateNothing`.
`TestADelayedCopyThatStatesNothingAndConnectsAfterTheOtherHasLeftRepeatsNothing` holds the second history.
