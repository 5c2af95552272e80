# A kickoff at an edge with a few viewers was refused for some seconds

Ids: K17, rush-2; N47 of f187c207

State: partly fixed

Found by: collapse.md

**How it showed.** An edge had 1 to 20 viewers and a path with room for all. When 300 to 600 came within 2 to 4 s, two fifths to four fifths were told `full`, with the limit `rush`, before they got a seat.

**Cause.** The audience of an edge that has viewers could only double each second, beyond what its bursts had been seen to carry. That is the fix of [collapse.md](collapse.md).
Only keyframes made such bursts, and whoever came between two was refused. One packet that was lost by chance also passed for a queue, and slowed the growth for 6 s.

**Fix.** Offers beyond that bound wait in line for up to 1.6 s (now [at the door](../one-wait.md)). Meanwhile the edge pauses its media for 100 ms in every 300, and the burst that follows measures the path.
While those pass freely and show room for the lowest layers, the audience doubles with each round of feedback. No seat is given on a guess that was not given before.

On processes, 900 came in half a second to a door that ran a tenth of the time. At first 4 runs of 9 still brought `full`, to 6 to 433 viewers. Their one process read late, which passed for trouble on the path and shortened the line.
Only a queue that a burst has met does that now. Then 5 runs of 6 brought none. In the other, 8 heard that the edge had no processor time to spare, which we did not trace.

**Tries that failed.** `tight-kickoff` is the same crowd at a path that carries a third of it. The old code failed none of 30 seeds there.

| Try | `kickoff` | `tight-kickoff` |
|---|---|---|
| Doubling with each round of feedback, and no line | 40 of 40 failed | |
| The line alone | 12 of 20 | 2 of 20 |
| Both, without bursts | 0 of 60 | 7 of 30 |
| The same, growing 1.75 times a round and stopping at a wait of 5 ms | 0 of 60 | 2 of 60, and the model's flood was shed |
| Bursts made by a very low limit | 3 of 30 | 8 of 30. What came in was booked against that limit, seconds ahead |
| **The line, and bursts made by a pause** | 0 of 40 | 1 of 40; then 0 of 50, once a queue under a crowd's requests slowed the growth |

Saying `unavailable` was not tried: a client that does not ask again would still have no picture.

**Cost.** A newcomer in a kickoff may wait 1.6 s for its answer, and our clients send up to two more offers meanwhile. A far viewer on a lossy link can then take over 3 s to its picture.
Those who are watching get frames up to 0.1 s later for a second or two.

**Open.** A crowd that outgrows three doublings in those 1.6 s is still refused in part, as may one at an edge whose viewers have lately met queues or loss. (`a-sudden-kickoff-is-refused`)

**Tests.** The schedules `kickoff` and `tight-kickoff`.

## Our clients' second offers fill the line (rush-2)

When 200 Go viewers came within 0.2 s, over half heard `full` for their second offer while their first waited, and those without `Wait` ended. As many stock players were nearly all seated. It was worse before the line.

**Fix.** A Go viewer without `Wait` now ends on `full`, or on a failure at its only address, only once its earlier offer has been answered, or is older than any line holds one. The player already waited for its offers.
`TestAViewerThatDoesNotWaitIsNotEndedWhileItsFirstOfferIsInLine` in `viewer` shows it.

**Cost.** If its first door hangs and the fleet is full, `Watch` returns after 2.1 s, where it took 0.5 s.

**Open.** The second offer is still refused, and still takes a place that another viewer's first could have had. Three places for each who may come were not tried. `a-sudden-kickoff-is-refused` has such clients.

[The bound on a path's queue](deep-queue-keeps-collapsing.md) changes nothing here: `sudden-kickoff` failed the same 4 seeds of 12. There was no time to try a faster growth behind it.
