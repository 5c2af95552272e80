# The renditions of a replay or an export begin and stop apart

Ids: packager-13, packager-12 and packager-15 of f187c207; plug-3
State: fixed
Found by: a model tester, on recordings and HLS; plug-3 by another model tester

## How it showed

A replay never started if its audio began over a second late, as that of the publish page does. Neither did one whose first take had no audio, or no video. After a packager's restart, an export played with its sound 6 s ahead.

## The cause

Each rendition was listed by itself, with gaps for its longer holes. Players start all renditions together, stop at a gap that only one has, and play audio samples back to back.

## The fix

Silence fills every hole in the audio, in replays and exports. A take's first picture is shown from its start, and a take without video gets a still. A clip's audio is cut where its video begins. The packager makes these segments when they are asked for, so recordings of earlier releases get them too.

## The cost

A still repeats a keyframe. A growing replay lists a take without both video and audio only once that is 6 s long. Where retention has trimmed a take, its renditions may still begin apart, since nothing may take the numbers of deleted entries. The stored playlists are not filled.

## The test

`TestAllRenditionsOfAReplayBeginTogetherAndPlayAsLong` in `internal/packager/recording`.

## Review

A model reviewer who did not write the change accepted the changes to the recording's tests. Sums within 0.25 s are stricter than sums of rounded seconds. `named` and `exportedFrames` pass over only what the packager makes up.
`TestAConfirmedSegmentSurvivesAnyPowerCut` takes `errUnusable` where `store` used to pass over a segment in silence, and keeps its checks.
