# A post that was repeated with its key during a cut came twice

Ids: book4-5 of bee984ae

State: partly fixed

Found by: a model tester of the core, which checked clients' records against the promises

**How it shows.** An origin takes a post while it is cut from the others, and the back end repeats it at another door. Viewers get it twice, at the heal or at the takeover.

**Cause.** Each origin gives the post a serial number, and viewers tell repeats only by those numbers.

**Fix.** A frame carries a message under the number of the entry before it in the log, if that has the same key and text. So once origins have compared their logs, the post has one number. Two of the three cases of the script now pass.

**What remains.** An origin that can send frames but make no call passes the message to viewers alone. The next origin knows nothing of it, and delivers the repeat. A repeat also keeps its own number if another message lies between the two.
The key would have to travel in the frames, which changes the SEI's documented form, or origins would have to hear of messages through the tree. Neither was built.

**Cost.** None.

**Tests.** `TestAPostThatBothSidesOfASplitTookIsCarriedUnderOneNumber` in `timed`. `TestARepeatOfAPostThatOnlyFramesCarriedComesOnce` in `node` is expected to fail.
