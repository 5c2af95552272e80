# Retention gave a deleted segment's number to another layer

State: fixed

Found by: a model tester of recordings, HLS and the gateway (reel-6)

**How it shows.** With two layers whose keyframes were 1 s apart, each look of retention changed a replay's first entry. hls.js reported `media sequence mismatch`. No release had this bug.

**Cause.** Each layer is trimmed at its own keyframes. The one that then began later was taken to have paused, and another stood in for it.

**The fix.** `take.fillFrom` decides for stand-ins too whether the start of a trimmed take is filled.

**Cost.** A layer can begin up to 10 s after the rest of such a take, as the audio already could.

**Test.** `TestRetentionChangesNoEntryOfLayersThatAreNotAligned`.
