# A recording names segments that a lifecycle rule has deleted

State: open
Found by: a model tester, on recordings in object storage

## How it showed

In a store that deletes objects by age, `export` without `--from` fails with `file does not exist` once the rule has reached a part of a recording. By the code, a replay lists those segments too.

## The cause

With a store, whatever a journal names is taken to be there. But a journal is put up to 10 minutes after its first segment, and the spool keeps all of a stream's journals until that has been quiet for long.

## What might fix it

List the folder's media now and then, and treat what has gone from the start of a take as retention does. It has not been tried.

## The test

`TestExportLeavesOutWhatALifecycleRuleHasDeleted` in `internal/packager/recording` is expected to fail.
