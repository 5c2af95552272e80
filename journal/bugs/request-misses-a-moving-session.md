# A request about a moving session gets a wrong answer

State: fixed

Found by: model testers of migration, access and the record of requests

The finds are migrate-2, migrate-5, migrate-6, migrate-10, access-3, access-14 and history-26 of f187c207.

**How it showed.** A living session answered 404. A former owner confirmed an ICE restart. A restart that was repeated after a migration got no credentials.

**Cause.** Each edge answered from its own state, and a door asked each only once.

**Fix.** A backup says that the session lives, and the door asks again. A restart goes through `viewer.change` before and after it is made, and the backups are told of it.

**Cost.** A restart takes two more round trips to the backups. A request can wait 1.3 s at its door.

**Test.** The schedules `migrate-under-requests` and `migrate-before-an-ice-restart`. Only the testers' scripts repeat a restart after a migration.
