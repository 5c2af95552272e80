# Newcomers are refused while the only other edge takes sessions over

State: open

In `scale/share --viewers 2200 --edge-shards 3 --seed 104`, one of two edges was killed at 63 s, and the other took over its 948 sessions. From 63.5 to 63.7 s the door told four newcomers `unavailable`, and one `full` by the processor.
The judge found room, so each breaks P4. All five were seated at that edge within 2.7 s. The surge's first frame then had a p99 of 1.7 s.

Probably the edge took the takeover's work for a lasting load. It was not traced. It happened in one run of seven, and no test shows it yet. `scale/event` has four such deaths in its surge.
