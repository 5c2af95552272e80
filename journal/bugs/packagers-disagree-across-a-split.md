# Packagers on two sides of a split give two senders the same numbers

State: fixed

**What happens.** The fleet splits, and each side has a sender on air and a packager. Both packagers go on serving. Their file names differ, but their playlists give the same media sequence numbers to different senders' segments,
until those have left the playlists about 18 s after the split has healed. A player that changes packager then can get a delta frame without its keyframe, or go back by the sender's trail. A test player that chose a packager at random for each request went back 42 frames.

**Cause.** A blocking reload names only a number, and neither packager knows what the other has listed. Stopping one side would take the video from viewers who can reach only that side.

**The first fix** was in our player, which started again when two publications overlapped in its playlists. That left every other player, and ours with a trail of over 2.5 s. It is deleted.

**Fix.** A playlist's address names a [lineage](../hls-lineages.md), and a packager that cannot show that it continues that lineage answers 404. The index states how much a player that starts again must skip.

**Tests.** `TestPackagersAgreeAcrossASplit`, `TestAllPlaylistsOfALineageAgreeWhateverEachPackagerGets`, and with whole nodes `TestAPlayerCannotCrossASplitWithoutStartingAgain`.
