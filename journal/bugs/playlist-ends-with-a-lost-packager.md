# A stock HLS player stops if the sender changes while a packager is lost

Ids: N67 of f187c207

State: open

Found by: the design of [lineages](../hls-lineages.md#cost)

**How it shows.** The player gets 404 for its playlist. The same happens when the only packager restarts. Our player loads the index again.

**Cause.** The lost packager may have served other media under the same segment numbers, and nobody can ask it. Going on could repeat pictures.

**Test.** `TestAPlaylistOutlivesAChangeOfSenderWhileAPackagerIsDead` in `packager/hls` is expected to fail.
