# A recording is its playlists

**Problem.** A segment that a stored playlist names must survive a kill or a power cut, a restart must overwrite nothing, and a bad disk must not touch live viewers.

| Index | Why, or why not |
|---|---|
| One growing MP4 | A crash leaves a torn file, and replay needs byte ranges that differ from the live addresses. Not built |
| A log of our own, and playlists made from it | Two formats, and a folder that no other program can play. Not built |
| Playlists that are rewritten and renamed | Safe, but three hours make a playlist of about 1 MB, which would be written every 2 s for each of five renditions. Not built |
| **Playlists that are only appended to** | Chosen. A comment before each segment holds what HLS has no tag for. A reader ignores a torn last entry, and the writer cuts it off |

The order is: write the segment under a scratch name, sync it, rename it, sync the folder, append to the playlist, sync that. A name always stands for the same bytes ([packager.md](packager.md)), so a file that exists is kept.

Each stream has a queue and a goroutine of its own. A write that fails is tried again, since frames cannot be had twice. Only a full queue drops segments. After any hole, the recording goes on with a segment that begins with a keyframe, so no decoder gets a frame without its chain.

**Export** writes fragmented MP4. The library's writer of plain MP4 wants every sample's entry in memory and has 32-bit sizes, and three hours at 6 Mbit/s are 8 GB.

**Evidence.** The seeded test models a disk on which only a sync makes bytes or names safe. It cuts the power at one sync in 25, fails another one in 25, and then tears, zeroes or removes whatever was not synced.
It found that a restarted packager which got an *earlier* publication's segments again, as it might across a split, stored them twice. My check for duplicates had looked only at the latest publication.
`e2e/hls` kills a real packager at random moments, and has ffmpeg compare every confirmed frame with the sender's, both coded and decoded. No real power cut has been tried.

**Not done.** Nothing deletes old recordings. Two packagers' recordings are not merged, although their equal names would make that easy. A replay reads the stream's playlists anew for each request, so a stream that has run for weeks needs an index by time.

## Retention

Deleting a stream's folder once it has been idle is simple, but never frees anything of a channel that runs on, or of a name that is used every day. So `--record-for` cuts segments from the start.

- Age is the file's time of writing. The timeline is an origin's clock, and a wrong one must not delete a match that has just been played.
- The stream's own writer does the cut, as a job in its queue, so there is still one writer for each folder. The playlists are replaced and synced first, and the files go afterwards.
- A player that reloads a playlist finds its place by sequence numbers. So a comment in the stored playlist counts what has gone. Older readers skip it, and the format stays at version 1.
  My unit test of those numbers passed while the packager served 0, because the clip for `from=` dropped them. A replay in Chromium showed it, by starting again after the second deletion.
- It is off by default, since a recording cannot be replaced.

## Replay in our player

The replay is a second video element with the browser's own controls, and the live viewer gives up its seat meanwhile. Lending it the live picture's element, as the HLS fallback does, would have fought the rule that no picture is shown twice.
It stays with one packager, where the live fallback asks whichever answers: two packagers' recordings can have different holes, and so different timelines. It changes packager, or camera, by the time of day.

The button is off by default. It needs `--record`, and a crowd that rewinds after a goal needs a CDN, which the player cannot know of.
