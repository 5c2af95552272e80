# A change of codec broke a stream's replay, and a rollback after it

State: fixed
Found by: a model tester, on real processes (vault-11, vault-17)

**How it showed.** One stream was sent in H.264 and later in AV1. Chromium's own player played none of the replay, and ffmpeg half. After the opposite change, a packager that was rolled back to 0.7.1 failed on the AV1 in the playlists, and stored only one segment a second.

**Cause.** All takes shared the playlists, under the first one's `CODECS`, size and blank pictures.

**Fix.** A folder's plain playlists have the takes of the latest codec, and each earlier codec gets its own, such as `av1-index.m3u8`. Giving all but H.264 names of their own was the other option. It would have moved the playlists of every AV1 or H.265 recording of 0.8.0.
A replay has the first codec of the time that is asked for, unless a page's script asks, since hls.js and our player can change their decoder. An index states the largest picture of any take.

**Cost.** A stock player needs `from=` for the second part. A rollback to 0.7.1 is safe only once this release has recorded some H.264 of the stream.

**Tests.** `TestEachCodecOfARecordingHasPlaylistsOfItsOwn` and `TestAnIndexStatesTheLargestPictureOfAnyTake`.
