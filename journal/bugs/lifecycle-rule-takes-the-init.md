# A lifecycle rule makes all of a long stream's recording unusable

State: fixed
Found by: a model tester, on recordings in object storage

## How it showed

The manual leaves retention to the bucket's lifecycle rule. In a store that deletes objects by age, a stream that ran for longer than the rule could not be exported, not even its last minute: `init-HASH.mp4: file does not exist`.

## The cause

An initialisation section was put once, so it was as old as the first segment.

## The fix

The sections are put again with each new journal, which is every 10 minutes.

## The cost

About five small requests for each stream in that time.

## The test

`TestALifecycleRuleLeavesTheNewerPartOfALongStreamUsable` in `internal/packager/recording`.
