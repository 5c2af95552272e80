# Without a majority of voters, a sender with a priority is not asked for keyframes

Ids: row 2 of the review of the checks of f187c207

State: open

Found by: a model reviewer, on the checks

**How it shows.** A fleet's voters are its two origins and an edge. One origin dies, and later that edge. Its viewers have no video until it is back, if their encoder makes keyframes only when asked. This is `twin-leaves` as it first was, and 5 seeds of 12 fail.

**Cause.** A [permit](../permits.md) needs a majority. The remaining origin cannot tell two dead voters from two that are beyond a cut, and are letting another connection of the same encoder be asked. No fix was tried, since asking would break P3 in that case.

**Test.** `TestKnownIssues/no-majority-no-keyframe` is expected to fail. `twin-leaves`, with three origins, and `twins-lose-their-voters`, with periodic keyframes, must pass.
