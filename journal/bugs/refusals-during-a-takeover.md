# Newcomers are refused while the only other edge takes sessions over

State: fixed

**How it showed.** In `scale/share --viewers 2200 --edge-shards 3 --seed 104`, one of two edges was killed at 63 s, and the other took over its 948 sessions. From 63.5 to 63.7 s the door told four newcomers `unavailable`, and one `full` by the processor.
The edge never used more than 1.9 of its 3 cores, so each refusal broke P4. It happened in one run of seven.

**Cause.** The edge prices a viewer by the mean of the last 2 s. It was about 45% busy, so twice the viewers were forecast at 90%, which is over the mark for newcomers.
But a fuller edge has a longer tick and pads its packets, so it makes fewer sends for each viewer. The true load was under 60%, and the door opened again as the mean caught up.
`unavailable` was the same refusal: the door still had the dead edge's last load, which showed room, so it could not speak for the fleet.

The first guess was that the edge took the takeover's own work for a lasting load. That was wrong: in the simulation, where a takeover costs nothing, the edge refused while it was 42% busy.

**Fix.** For 4 s, viewers who have moved in count against newcomers only as far as the shards are measured to be busy, or as far as everybody's lowest layers need (`discountForecast`).
Sessions that have migrated since the controller's last sample do not count yet, since 400 can come between two samples. An edge that was full before stays closed.

| Option | Verdict |
|---|---|
| Price every forecast at the longest tick | Not built. It would also give a sudden crowd more room, on a fit that is only rough, and a seat cannot be taken back |
| Have the door hold newcomers until the mean has caught up | Not built. It delays their start, and ends in the same false reason if that takes over 1.6 s |
| **Count the movers as measured** | Built. Newcomers who come in those 4 s can take room that the movers' higher layers would have had |

**Test.** The schedule `surge-during-a-takeover` failed 26 seeds of 30 before, and fails none now. `TestMoversDoNotOpenAFullEdgeToNewcomers` guards the other direction.
