# A restart after a rotation stops a public fleet's live HLS players

State: open

Found by: a model tester of recordings, HLS and the gateway (reel-7)

**How it shows.** Two `--public` packagers behind Varnish restart in turn after a rotation. At the restart of the one that serves it, hls.js reports `levelParsingError` and stays frozen, in 2 runs of 2.

**Cause.** Retired keys are only in memory, in `keys.seen`. So a restarted packager signs segments that the player has already seen with the new key, which changes their addresses.

**What was tried.** Nothing yet. A packager would have to store those keys or get them from its peers.

**Test.** `TestAPublicPlayerKeepsItsKeyThroughARotationAndARestart`, which is expected to fail. It shows the change of key, without a player.
