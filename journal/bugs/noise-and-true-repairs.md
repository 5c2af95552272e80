# Noise passed for a repair, and true repairs for noise

Ids: K7, field-8, media-13

State: fixed

Found by: a model tester (field, media), and foreign-packets.md

**How it showed.** 60 VP8 senders whose repairs were noise gave 6 to 10 damaged frames. Senders with private units, probes of zeros or whole access units lost up to nine frames in ten at 1% loss,
under a false `bad-repairs`.

**Cause.** Repairs were judged by their looks, by a stricter test than first packets. No such test can be right both ways, since coded media looks like noise.

**Fix.** `assemble/trial.go` tries the sender instead. A doubted repair waits while the origin asks for a packet that it already has; equal copies clear the sender, and unequal ones convict it.
That works for every codec. The first repairs of a sender without RTX are doubted, and so is any that looks odd; looks alone refuse nothing while the sender answers.
The transport shows a sender's repeated packets to the origin for this comparison only. A sender that answers none of 12 such requests does not repair, so its late packets are originals.
The scripts now give 0 damaged frames, and 100% of the frames for each packing.

**Tries that failed.** Trying RTX senders in advance was not built: Chromium forgets packets that transport-cc has acknowledged, and an RTX payload already begins with the number that was asked for.
A sender that has been cleared and then begins to garble is caught only by a repair that looks odd.

**Cost.** One more round trip for a track's first doubted repair, which past a round trip of 350 ms costs a group. A sender that offers NACK, never answers, and has its packets reordered, loses groups for about a second of them, once.

**Test.** `TestNoRepairThatIsNoiseIsUsed`, `TestTrueRepairsOfEveryPackingAreUsed` and `TestLatePacketsAreUsedFromASenderThatNeverRepairs` in `internal/origin`.
