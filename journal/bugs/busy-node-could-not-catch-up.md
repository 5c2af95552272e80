# A busy node could not catch up after a change of relay

Ids: crowd-7 of f187c207

State: fixed

Found by: a model tester of crowds and many streams

**How it showed.** A packager that recorded 100 streams of 6 Mbit/s lost its relay, and over 20 recordings had holes of up to 4 s.

**Cause.** A node asked for 12,000 chunks a second however many it took live, and skipped once it had been behind for 1.5 s.

**Fix.** The pace and the window of requests grow with the live rate. A packager with no edge skips only what its parent no longer has.

**The script's false verdicts.** After that fix, the script often said that one or two recordings lacked 0.4 s. Its senders leave a picture out when they wake late, and 4 ms are enough for those of streams 49 and 99. It calls ten missing pictures a loss.
A copy whose senders log what they leave out reported such losses in three runs, beside two to five busy loops. All 1,332 missing pictures had never been sent.

**A second cause.** On a far more loaded machine, 40 recordings did lose frames after the cut. An instrumented build showed that the window fell back to 64 chunks for 30 s after any queue on the link, and a wait for a processor looks like one. The packager then asked for about 13,000 chunks a second again.
After a queue, the window now grows with the live rate of that link alone. The node's whole rate would not do, since a trunk may have one narrow link among wide ones.

**Result.** Six runs of that copy then lost no picture that had been sent. In one of them, the script's own rule still blamed 15 recordings.

**Cost.** Larger bursts from a parent to a busy child: after a queue, about 10 ms of the link's live chunks. The pace still falls when they are lost or queued.

**Limit.** A parent keeps 3 s of chunks. In runs with a load of over 100 on 32 cores, origins sent senders away and relays skipped even before the cut. The packager counted its skips as lost frames.

**Tests.** `TestABusyNodeLosesNoFrameWhenItsRelayDies`, `TestABusyNodeCatchesUpAtARelayWhoseLinkHasLatelyHadAQueue` and `TestAPackagerSkipsNothingThatItsRelayStillHas` in `sim/treesim`. Without the second fix, the second test lost frames in three seeds of four.

**Review.** A model reviewer who did not write the change checked the new `seatless` field of `treesim`'s hosts. Only the packager's test sets it, so the older tests run as before.
