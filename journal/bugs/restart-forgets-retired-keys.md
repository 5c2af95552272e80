# A restart after a rotation stops a public fleet's live HLS players

State: fixed

Found by: a model tester of recordings, HLS and the gateway (reel-7)

**How it shows.** Two `--public` packagers behind Varnish restart in turn after a rotation. At the restart of the one that serves it, hls.js reports `levelParsingError` and stays frozen, in 2 runs of 2.

**Cause.** Retired keys are only in memory, in `keys.seen`. So a restarted packager signs segments that the player has already seen with the new key, which changes their addresses.

**Fix.** A public packager shows anybody its files, so its signatures need no secret. It gives new players a fixed key, and the memory of retired keys is gone. Storing those keys would have needed a disk, and asking peers fails for an only packager.

**Cost.** f187c207 refuses that key, so a stock player that falls back to such a packager during an upgrade must start again.

**Tests.** `TestAPublicPlayerKeepsItsKeyThroughARotationAndARestart`, which was an expected failure, and `TestOnlyAPublicPackagerTakesThePublicKey`.

**Review.** A model reviewer who did not write the change accepted the comparison with the key from before the rotation, which is the one that a player holds. It is at least as strict.
