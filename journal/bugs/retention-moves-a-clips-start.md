# Retention changes the first entry of a replay with `from=`

State: fixed
Found by: a model tester, on real processes

**How it showed.** With `--record-for 1m`, a sender paused its tracks in turn while replays from four times were read. Once retention had passed `from=`, the first entry of the audio changed its name and length under the same number, from 2 s to 0.21 s. A changed entry stops hls.js.

**Cause.** The clip's start was looked for among the entries that were left, so it moved with each sweep, and the audio was cut there.

**Fix.** The clip is cut from all that the journals name, and retention then hides entries. Nothing is cut where the clip begins with a span, since all renditions begin together there.

**Tests.** `expireBySeconds` also follows two clips, in `TestAReplayOnlyGrowsAndCanBePlayedWhateverItsTracksDo` and the tests of retention.
