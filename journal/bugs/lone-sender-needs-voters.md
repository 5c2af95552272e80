# A lone sender is not asked for keyframes while most voters are silent

Ids: near-1 of bcebadf8

State: open

Found by: a model tester of new fixes

**How it shows.** The machine of the only voter, or those of two of three, is lost or switched off. After 30 s no lone sender is asked, so viewers who fail over get no video from an encoder that makes keyframes only when asked. f187c207 promised that such a sender needs no voters.

**Cause.** It is the cost of [keeping P3 in a split](unranked-connection-in-a-split.md). The origin cannot tell silent voters from a majority that is asking another connection of the same encoder.

**What was tried.** Remembering that a voter had stopped broke P3 when it restarted beyond a split (claim-3).

**Test.** `TestALoneSenderIsAskedWhileMostVotersAreSilent` is expected to fail. It can pass only if the origin learns in another way that the encoder has one connection.
