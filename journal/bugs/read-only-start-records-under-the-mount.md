# A packager that started on a read-only disk records under the bare mount point

Ids: roll-7 of 813800dd
State: fixed
Found by: a model tester, on the operator's tools

## How it showed

The disk was unmounted for 8 s to be mended. 480 of 724 pictures were then hidden under the mount, and nothing counted as lost.

## The cause

The recorder compared disks only once it had held a lock.

## The fix

It remembers the directory's disk from its first try.

## The cost

If an empty disk takes the place of one that never worked, it too needs the file `.lock`, or a restart.

## The test

`TestARecorderThatStartedOnAReadOnlyDiskMissesIt` in `internal/packager/recording`.
