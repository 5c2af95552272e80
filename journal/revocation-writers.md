# Telling a saved file of revocations from one that is being copied

## The problem

A copy that stalls inside `buyer-8888` leaves `buyer-88` as the last line, with no line end. An editor that saves `buyer-88` without a line end leaves the same bytes. The first must revoke nobody, and the second must revoke in 2 s.
What differs is that the copy still has the file open.

## Options

| Option | Result |
|---|---|
| Ignore a line that has no line end | Rejected. Editors and `printf` make such files, and a holder whom the operator has revoked would stay |
| Wait longer | Any wait is too short for some copy, and delays every save |
| Look through `/proc/*/fd` | Not built. It sees only the same user's processes, and none outside a container |
| inotify alone | It knows nothing of a writer that stalled before the watch began: at start-up, or in a file that has just been created or renamed |
| **A read lease** (`F_SETLEASE`), given back at once | The kernel refuses it exactly while the file has a writer. It is asked of the descriptor that was read, so start-up, links and renames need no case of their own. But as another user it fails with `EACCES` |

We take the lease. The systemd unit runs as `spillway` beside root's files, so it has `CAP_LEASE`. A node that has neither, as in a container, follows the file with inotify, which covers a copy over the file that it knows.

Two traps: inotify reports setting a closed file's time as a change, which no close follows; and NFS and SMB refuse leases for their own reasons. Either would have kept a saved name out of force for good.
The first is tested. The second is from the documented behaviour of those file systems, and has not been run.

While the file has a writer, no entry is dropped either. A copy that stalled at a line end used to let everyone on the later lines back in, which the test of every byte showed.

## `spillway revoke`

It appends in one write, under `flock`. Writing a new file and renaming it would change the file's owner, break a container's mount of it, and lose a line that someone appends meanwhile.
It waits for any other writer first, since its line end would otherwise complete half a name.

## What is left

A copy that is killed closes the file, and is then the same as a save. If it ends inside a name that was in force, the node reports a bad line. Otherwise only renaming helps, which the manual requires.
