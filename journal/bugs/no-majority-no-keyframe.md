# Without a majority of voters, a sender with a priority is not asked for keyframes

Ids: row 2 of the review of the checks of f187c207, K47 and ledger-10

State: open

Found by: a model reviewer, on the checks

**How it shows.** A fleet's voters are its two origins and an edge. One origin dies, and later that edge. Its viewers have no video until it is back, if their encoder makes keyframes only when asked. This is `twin-leaves` as it first was, and 5 seeds of 12 fail.

**Cause.** A [permit](../permits.md) needs a majority. The remaining origin cannot tell two dead voters from two that are beyond a cut, and are letting another connection of the same encoder be asked. No fix was tried, since asking would break P3 in that case.

A model tester later showed it on real processes, in 2 runs of 2 with two of three voters switched off. It stays open on purpose: P3 comes before P5 here.

**Test.** `TestKnownIssues/no-majority-no-keyframe` is expected to fail. `twin-leaves`, with three origins, and `twins-lose-their-voters`, with periodic keyframes, must pass.

**Why P3 forbids a fix.** Let origin A have a sender with a priority, which has not said `encoder=own`, and reach no majority.

1. The other voters are dead. A must ask for a keyframe, or the viewers of a dead edge get no video.
2. They are beyond a cut, with another connection of the same encoder, and their origin B asks it whenever its viewers need that.

A receives the same packets in both until B first asks, and B must ask since for all it knows A is dead. So if A asks at some time in 1, it asks then in 2, and B's viewer can need a keyframe just then.
The encoder gets two requests within 2 s. Waiting for a quiet time does not help, since two requests can cross before either's keyframe comes. Taking turns by the time of day would rest P3 on clocks, which the fleet does not trust.
