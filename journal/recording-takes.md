# A recording is the union of its takes

This replaces [a recording that is its playlists](recording.md).

## The problem

Twelve open bugs of 0.7.1 had three causes.

1. The playlists were the only list of segments, and had fixed names. A copy overwrote them, and a finder then guessed from files' times and positions which segments were newer.
2. A loss was counted only if a running packager saw it. It was stored nowhere, so `export` said "Wrote 48s" of a stream of 62 s.
3. A replay was computed from whatever was stored, and a stopped track's segment was stored only when the track went on. Each way in which that changed a listed entry had a special case, and four were left.

## Storage

Each take has journals with unique names that only grow. A reader takes the union of the journals, the plain playlists and the whole files that nothing names. Retention writes down what it has taken, so a file that nothing names needs no guess: it belongs to the recording.

| Option | Why not |
|---|---|
| A small file beside each segment | It doubles the files, and opening an hour reads 9,000 of them |
| The entry inside the segment's file | Live viewers and caches know other bytes by that name |
| Renaming a journal when its take ends | Files would vanish under `tar` and `rsync`. An older copy over a journal costs only its last holes, and the take then shows as not ended |
| Dropping the plain playlists | ffmpeg could no longer open the folder, and a rollback would hide everything |

The playlists keep format 1. With real processes, one packager went from this code to 0.7.1 and back twice during three senders. Both programs then exported the same frames.

The cost is one more sync for each segment, four in place of three.

## Holes

The recorder finds the holes inside a take by itself. For the rest, each offer names the last position before its publication, and parents tell a recorder in turn how far the streams got that are off the air. Both come from the catalog, which children repeat to their parents, so they outlast an origin. That costs about 4 bytes an offer. The calls to every origin every 5 s are gone.

Ordinals alone were not enough: they show a whole publication that was missed, but not the tail of one. A cut that heals at a takeover looks exactly like the origin's death.

A stream that the fleet remembers may have been deleted on purpose. So the lock file says when a recorder last ran, and only later frames are owed.

Three false holes turned up. A layer that had stopped before a restart looked lost, which the stored settled position now rules out. And ffmpeg keeps the last packet before a sender's break, which gave a hole of 20 ms in the AAC. A sender that caught up 11 s at once gave one of 1.1 s, while ffmpeg's patience was measured in audio and not by the clock.

## Replays

The packager stores a stopped track's open segment after 2 s, and with each segment the position before which all renditions are complete. A replay is a function of the segments before that position. Retention hides entries and changes none, since the journals still name what has expired.

Storing the replay's entries was the other option. It grows by construction, but recordings of earlier releases and copies that are laid over each other would still need the function, so there would be two paths.

**A still is its picture's whole group, in no time.** A pause of the video needs entries, or hls.js stays frozen after it, and the last picture is seldom a keyframe.

| Option | Why not |
|---|---|
| The last keyframe | It shows an earlier picture |
| Black | It hides a slide |
| A made-up skipped picture | A player cannot begin at it, and hardware decoders were an unknown |
| Joining takes by moving their timestamps | Every later segment is rewritten, and a pause with audio still needs entries |

In Chromium, hls.js and the browser's own player each played a pause of 14 s after a group of 225 pictures. By `requestVideoFrameCallback` both showed only the last picture throughout, and went on at once. Safari and Firefox were not tried. The same still fills the decoder again after a long break within a group, which only the tests' own decoder has checked.

The cost: with several layers, a replay holds each group back until the next has begun, and for up to 11.5 s once when a layer stops. A program that copies a replay's packets gets a still's pictures again, with no duration. An export has no stills.

## Wrong guesses

A seeded test of senders whose tracks begin, pause and return at random found all of these.

- Holding back only where another layer had been chosen let the limit fall again, and failed most of 60 seeds. The limit now depends on the layers' keyframes alone.
- A layer whose next segment was still open looked paused.
- A choice between two stand-ins was made before the better one could be seen, and a return skipped an earlier keyframe that had been listed.
- A cut at another layer's first picture is undone if that layer stops at once, so such an entry waits.

## A second reading

**Review.** A model reviewer who did not write the change ran it on real processes, and read every changed test.

- Kills and drains of senders, relays and origins gave no false hole. Kills, pauses and a full disk at the packager gave holes that matched the missing frames. One folder went through 0.7.0, 0.7.1 and this code with every frame kept, and `--record-only` lost nothing behind an origin and a relay of 0.7.1 with eleven streams.
- It found [false holes](bugs/holes-that-a-copy-has-filled.md), [a changed entry](bugs/retention-moves-a-clips-start.md) and [pictures that ffmpeg repeated](bugs/stills-repeat-in-ffmpeg.md).
- The tests of a packager's downtime and of skipped AAC fail when their checks are taken out of the code.
- The power-cut test had become weaker, since a replay now leaves out a file that is named and missing. It now fails on such a file. Clearing its settled marks takes nothing away that it checked before.
- The removed test of a subscription and the clause about 80 pictures covered code that has gone. Decoding group by group is needed, since delayed pictures keep their numbers, and the count is still exact. The earlier date of the backup and the clock in the test of AAC leave their assertions as strict.

A recording of 8 hours with two layers and Opus, in three alternating runs against 0.7.1:

| | 0.7.1 | With journals |
|---|---|---|
| Storing it, without syncs | 4.7 to 7.6 s | 7.3 to 9.1 s |
| Opening it | 0.23 to 0.25 s | 0.48 s |
| A playlist of video | 25 to 70 ms | 30 to 43 ms |
| The export | 14.9 to 19.6 s | 13.8 to 17.3 s |
