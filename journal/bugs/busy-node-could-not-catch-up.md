# A busy node could not catch up after a change of relay

Ids: crowd-7 of f187c207

State: partly fixed

Found by: a model tester of crowds and many streams

**How it showed.** A packager that recorded 100 streams of 6 Mbit/s lost its relay, and over 20 recordings had holes of up to 4 s.

**Cause.** A node asked for 12,000 chunks a second however many it took live, and skipped once it had been behind for 1.5 s.

**Fix.** The pace and the window of requests grow with the live rate. A packager with no edge skips only what its parent no longer has.

**Cost.** Larger bursts from a parent to a busy child. The pace still falls when they are lost or queued.

**Result.** With real processes and a cut relay, none of 100 recordings lacked a picture in the first run.

**What remains.** At 21062215, two of four runs lost up to 0.4 s in one or two of the 100 recordings. Other scripts ran on the machine meanwhile. There was no time to trace that, and no test shows it.

**Tests.** `TestABusyNodeLosesNoFrameWhenItsRelayDies` in `sim/treesim`. No test covers the packager's rule alone.
