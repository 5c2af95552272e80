# With migration, a neighbour's death freezes viewers on a narrow path

State: fixed

**How it showed.** The paths of `overload/kill-one` are short of packets and do not state it. With migration, 20 to 28% of the surviving edge's viewers froze for over 1 s in three runs, and all of them in a fourth.

**A wrong guess.** We first blamed the goodbyes: the backup ended about 560 sessions at once, whose offers then came without their stagger. Pacing those left 0 to 7% frozen, and 22% on a loaded machine.

**Cause.** Nothing slowed migrations, and each takes nearly three times a thin stream's packets until its media begins. The 100 or more needless moves had another cause: a viewer that had migrated still avoided its first edge when it was moved on.

**Fix.** Migrations [book their room and are paced](../room-for-migrations.md). In three runs afterwards no viewer of the surviving edge froze.

**Tests.** The schedule `narrow-backup`, and `TestMigrationsBeginAsFastAsTheirRoomAllows`.
