# A packager that misses a change of sender lists gaps where another has segments

State: open

**What happens.** A packager is paused or cut off for a few seconds while the sender changes. It keeps its window, and lists gaps for the numbers that it has missed. Another packager lists segments under those numbers.
No frame is wrong, but hls.js takes the difference for an error if it changes packager in the next 18 s.

**Cause.** A packager starts its window again only after a loss within one publication. Across a change of sender it cannot tell its own loss from the senders' break, because the tree does not say whether it had the old publication's last frame.
Starting again whenever the new publication's first frame has `AfterLoss` would mend most cases. It has not been tried: a stream of audio alone is likely to have that flag at every change of sender.

**Test.** `TestAPackagerListsNoGapWhereAnotherHasASegment` is the expected failure.
