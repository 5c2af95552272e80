# A recording named segments that a lifecycle rule had deleted

State: fixed
Found by: a model tester, on recordings in object storage

## How it showed

In a store that deletes objects by age, `export` without `--from` failed with `file does not exist` once the rule had reached a part of a recording. A replay listed those segments too.

## The cause

With a store, whatever a journal named was taken to be there. But a journal is put up to 10 minutes after its first segment, and the spool keeps all of a stream's journals until that has been quiet for long.

## The fix

`export`, and a packager once a minute for a recording that is being read, ask the store where each rendition now begins. What has gone counts as expired, as with `--record-for`, so a growing replay keeps its numbers and all renditions begin together.

| Option | Verdict |
|---|---|
| List the folder | No. Three hours are about 16,000 objects and 16 requests, but a stream that runs for a month has millions |
| Take the deleted segments for missing files | No. That renumbers a growing replay, which stops hls.js, and `export` would call each day's deletions a hole |
| **Ask for single objects, in growing steps from the last known start** | Chosen. Two or three requests for each rendition if nothing has gone, and about 4 log2(N) if N segments have |

A rule takes the renditions up to slightly different times. The recording begins at the first keyframe within 30 s at which all of them are whole, so it may pass over a few seconds that the store still has. A rendition that has lost more has a hole.

A replay can list a deleted segment for a minute. A store that deletes out of order can have a missing segment after the start until it has finished, and `export` then names that.

**A wrong guess.** The first version looked for that keyframe only within one take. Where a rule had cut a take's last group, the audio was renumbered, in one seed of two.

## The tests

`TestExportLeavesOutWhatALifecycleRuleHasDeleted`, which was the expected failure and now also compares the pictures, and `TestAGrowingReplayListsOnlyWhatARuleHasLeftAndKeepsItsNumbers`.
