# A backup wins the succession of a session that it has just forgotten

State: partly fixed

Found by: `TestStockClientsPlayOnThroughAKillAndADrain`, at 7c3d1276

**How it showed.** Five sessions were covered. After the kill the first backup took four over, and the second none. The fifth was a Pion client that [had checked only the second](pion-connects-before-it-checks-a-backup.md).

**Cause.** A standby that its viewer has not checked closes after 4 s, and the backup forgot the session at once. The second backup learns that only from the owner.
If the owner died around then, the first backup won the succession for its other sessions. The second had lost it, and so left this one alone.

**Fix.** A ward whose standby has closed can be passed on until the backup has told the owner of that, because until then the owner keeps to its lease.
The owner now tells the other backup at the session's next tick, where it waited for a renewal.

**Measured** on real processes, with 50 Pion clients that came 20 ms apart and never checked the first backup. The kill came 4.5 s after the first.
19 were lost before the fix, which is a window of 380 ms. With only the passing on, 5 were. In the simulation, what is left are deaths in the 15 ms after a renewal.

**Cost.** An owner makes one more call when a backup gives a session up.

**What is left.** The owner can die in the tick between hearing the news and passing it on. The first backup may not pass its lease on by then, since the owner may have sent beyond it.
Closing that needs a new message, in which the winner of a succession releases a session to the loser. We did not try that.

**Tests.** The schedule `migrate-past-a-lapsed-standby`, whose eight seeds all fail without the fix. The known issue `an-edge-dies-as-it-hears-of-a-lapse` shows what is left.
