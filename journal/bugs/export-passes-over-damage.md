# An export takes damage for a live copy

Ids: roll-2 of 813800dd
State: fixed
Found by: a model tester, on the operator's tools

## How it showed

An ended recording lacked one initialisation section. `export` reported success, and wrote no picture. Once retention had run, it also passed over a missing segment in the middle.

## The cause

The allowance for a copy's last entries ran back through all segments that shared the missing file. That for expired files held anywhere.

## The fix

A missing initialisation section is an error unless retention may have deleted it during a copy. A playlist with its end tag may lack segments only at its ends.
A copy of a live recording under retention may still lack any segment, with a warning, since `tar` takes files in any order.

## The cost

A copy of an ended recording during which retention deleted files may need `--from`.

## The test

`TestAnExportOfAnEndedRecordingNamesAMissingFile` in `internal/packager/recording`.
