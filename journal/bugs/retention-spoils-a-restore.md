# Retention destroys a recording that is being restored

Ids: roll-5 of 813800dd
State: fixed
Found by: a model tester, on the operator's tools

## How it showed

A young recording was unpacked into a running packager's directory. Entries whose files had not yet come left the playlists for good.

## The cause

A missing file counted as an old one. An old initialisation section whose playlist had not yet come could be deleted too.

## The fix

A missing file is old only if its entry says so, or if a later file is. Initialisation sections go only together with segments, or from a folder in which nothing has changed for the whole time.

## The cost

An unused initialisation section may stay longer.

## The test

`TestRetentionLeavesAYoungRecordingAloneWhileItIsRestored` in `internal/packager/recording`.
