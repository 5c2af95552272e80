# A healthy edge hands over a viewer whose own link is bad

State: fixed

An edge hands a session to its backup if the viewer has been silent for 1.2 s and no other viewer is heard either. But "no other" only meant that none had been heard since the latest viewer fell silent.
With many lossy viewers that is true for a few milliseconds again and again, and each tick looked. `faults/sparse-bursts` had 16 moves, where 10 are allowed.

Now nobody must have been heard for 0.5 s. In the schedule `migrate-no-bad-viewer`, 6 to 11 of 32 viewers migrated before, and none does now.
