# A packager that misses a change of sender lists gaps where another has segments

State: fixed

**What happens.** A packager is paused or cut off for a few seconds while the sender changes. It keeps its window, and lists gaps for the numbers that it has missed. Another packager lists segments under those numbers.
No frame is wrong, but hls.js takes the difference for an error if it changes packager in the next 18 s.

**Cause.** A packager starts its window again only after a loss within one publication. Across a change of sender it cannot tell its own loss from the senders' break, because the tree does not say whether it had the old publication's last frame.

**Fix.** The holders of a [lineage](../hls-lineages.md) tell each other where the old publication ended and the new one began. The one that had less lists only what follows the change.
Starting the window again at every `AfterLoss` was not built: that flag is also set when all packagers have dropped the same frames, and it is not set when only the old publication's end was missed.

**Test.** `TestAPackagerListsNoGapWhereAnotherHasASegment`.
