# A post that was repeated with its key during a cut came twice

Ids: book4-5 of bee984ae

State: fixed

Found by: a model tester of the core, which checked clients' records against the promises

**How it shows.** An origin takes a post while it is cut from the others, and the back end repeats it at another door. Viewers get it twice, at the heal or at the takeover.

**Cause.** Each origin gives the post a serial number, and viewers tell repeats only by those numbers.

**Fix.** A frame carries a message under the number of the entry before it in the log, if that has the same key and text. So once origins have compared their logs, the post has one number.
An origin that hears nothing can make no call, since TCP needs acknowledgements. So a door whose calls to an origin fail also sends the message in a datagram of the gossip, up to twice, before it answers the post.

**What remained in 0.7.1.** If those datagrams are lost or blocked too, while frames get through, only viewers have the message. The next origin knows nothing of it, and delivers the repeat. A repeat also keeps its own number if another message lies between the two.
The key would have to travel in the frames, which changes the SEI's documented form, or origins would have to hear of messages through the tree. Neither was built.

**Cost.** Up to two datagrams to each origin for a post, while one does not answer. f187c207 ignores them.

**Tests.** `TestAPostThatBothSidesOfASplitTookIsCarriedUnderOneNumber` in `timed`, and `TestARepeatOfAPostAtAnOriginThatCanMakeNoCallComesOnce`. The other tests of cuts lose those datagrams, so that they stay as strict. `TestARepeatOfAPostThatOnlyFramesCarriedComesOnce` in `node` was expected to fail.

**Review.** A model reviewer who did not write the change ran the tests of `newMessageFleet` in their old form, which loses no datagrams. They pass. The new form stays, since it is the harder fault: a shut valve stops every copy of a message, as it did before the fix.

**The rest, fixed in 0.8.0.** A frame now has the key in a second SEI unit, and both clients drop a message whose key and text they have had within a minute. [The decision](../owed-messages.md) has the options. The test that was expected to fail passes as it stood. A client that reads no keys still gets such a repeat, so the datagrams stay.
