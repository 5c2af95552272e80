# Orders to start, repeat or stop a recording hid its holes

State: fixed
Found by: a model tester, on real processes (vault-3, vault-7, vault-8, vault-16, vault-18, ledger-5)

**How it showed.** A packager was away for 12 to 26 s, or for a whole take. The recording lacked that time with no hole and no alert if the order was repeated meanwhile, if it was stopped before the packager returned, if it was given just before the crash, or if only an order named the broadcast.

**Cause.** Gaps were judged by the present order and its age, and the tree told recorders only of the streams that their flags match.

**Fix.** The nodes keep each broadcast's changes, and every gap is cut by the periods in which it was wanted. See [the decision](../holes-and-orders.md). Four more places with the same mistake are mended: a withdrawal, several takes in one absence, a packager that restarts while it is cut off (restore-8), and a new disk on an old bucket.

**Cost.** A file, `order-history.log`, and a second small call beside each offer of the orders. A parent tells a recorder of all past streams, and of up to 8 earlier publications of each, in at most 16 items a round.

**Tests.** `TestAHoleIsTimeOnAirAndWantedLessTheTimeStored` and `TestANewSpoolNamesWhatItsStoreLacksOfAStreamThatWasBeingRecorded`.
