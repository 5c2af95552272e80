# Zeros in a playlist pass as a comment

Ids: packager-20 of f187c207
State: fixed
Found by: a model tester, on recordings and HLS

## How it showed

For 4 of 8 zeroed sectors in a stored playlist, `export` blamed a sound segment.

## The cause

Zeros that began in a comment made one long comment, so a later name got an earlier entry's fields.

## The fix

A control character, or an entry without a name, is damage. Only damage within the last entry is taken for a crash.

## The cost

None. A changed digit in an entry still goes unnoticed, since entries have no checksum.

## The test

`TestZerosAnywhereInAPlaylistAreNoticed` in `internal/packager/recording`.
