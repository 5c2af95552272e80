# One pressure level, and a core that slows

## The problem

"Late" had five thresholds in four packages: 6, 10, 120, 240 and 300 ms. And an edge that lost a third of its speed at full load froze 16 to 27% of its viewers
for over 1 s in `overload/core-slows`, while the simulation's `core-slows` froze one in 400. Machines that slowed like that had failed the run of 400,000.

## One scale

`base/pressure` has four levels, at 10, 120 and 240 ms. The thresholds of 6 and 300 ms went to their neighbours. No schedule of the simulation failed for that.
We did not measure its effect on viewers per core by itself. The controller still compares a mean lag with fractions of the 120 ms, to see a shard that is becoming late.

## Why real processes froze

We logged each sample of the controller in a real run. The slowed core was only about 10% short, and shared evenly that would have put everyone 0.2 s behind by the next keyframe. Four things made freezes of it.

1. **The prices were means over 2 s.** For the first 0.5 s nobody was lowered, and the count was right only after 2.5 s. So the first keyframe passed unused.
2. **Lowered viewers were served last.** They still had their thick layer, and a tick sends 128 kB at most. With a tick every 370 ms, they got under half of their rate.
3. **The newest viewers were held back** as surplus, for up to 1 s.
4. **A viewer who was 0.8 s behind gave up the rest of its group,** and a late repair was refused. Either freezes the video until the next keyframe. At 650 packets a second and 0.2% of loss, each viewer needs a repair every second.

The simulation had missed this because its stream is thin and only its costs are thick. No tick outgrew a burst, few packets were lost, and late ticks saved most of the cost.
`unsegmented-core-slows` has a stream of 4 to 7 Mbit/s, a cost that goes with the bytes, and in half of its seeds a process that is stopped for 3 ms in every 9. It failed 15 seeds of 16.

## The design

A core that is 35% short falls behind by 0.26 s a second, and lower layers end that at the next keyframe. Running late for one group is better than freezing.
So while the controller says `Recovering`, all viewers share the delay: nobody is surplus, no frame is given up before there is a keyframe to go on from, and no repair is refused for being late.

That broke P6 at scale, so [frames now keep their deadline](late-ticks.md) in this state too.

Sharing holds only if the lowest layers fit, the load is under 1.7, and under a quarter of the viewers are new. A crowd must still not delay earlier viewers.
It does not apply to a viewer whose own link is too thin for its layers.

| Step, in `unsegmented-core-slows` | Seeds | Viewers who froze | Over 1 s behind for a moment |
|---|---|---|---|
| Before | 16 | 81 | 30 |
| No surplus, no early skip, no refused repair | 16 | 1 | 6 |
| The same, with a pass of the shard bounded in time | 40 | 0 | 37 |
| Seats counted by the bits sent, if ticks are few | 40 | 1 | 54 |
| Prices that follow a late shard four times faster | 40 | 1 | 38 |
| Lowered viewers as urgent as the others | 40 | 1 | 8 |
| A leap to any keyframe that has come, from 0.35 s of backlog | 80 | 1 | 1 |
| Repairs also of the group before a keyframe that has begun to leave | 60 | 0 | not counted |

`overload/core-slows` passed both runs that were made after the sixth row, with nobody frozen for over 1 s. Viewers still stutter: 3 and 6% of their time was behind the playout delay.

The same rule covers a sender's passing burst on a full path, if there is no lower layer and the mean fits. `bitrate-bursts` then had no gap over 1 s in 380 seeds.

## Wrong guesses

- **Faster prices alone** froze 64 viewers in 16 seeds, against 1. A late shard makes few ticks, so a seat seemed to cost several times more, the lowest layers no longer seemed to fit, and viewers were shed.
  A pass of 32 thick ticks also took 0.3 s in the simulation, in which the meter said nothing. This is probably why the same try had failed before.
- **Trusting the fast prices for shedding.** In two seeds of `squeeze-processor`, edges sent away 5 of 8 and 7 of 9 viewers where 5 fitted. One round now sheds half at most for want of processor time.
- **Keeping 15% of a late core for catching up** froze 2 viewers in 60 seeds, which is no gain, and took layers from earlier viewers in two tests of the controller.
- **Leaping by pretending that the link is slow** also skipped the keyframes, and froze 44 viewers in 60 seeds.

## Shards that share a full path

`faults/overload-bitrate` had missed its 0.5% of frozen time since before the release. Its log showed a path that was full for 0.6 s after each keyframe, while the first shard's ticks were on time after 0.2 s.
The shards drew on one bucket, and the one that woke first won. Its viewers' newer frames passed the keyframe that other shards' viewers were waiting for. The simulation has one shard, and cannot show that.

A shard that waits for the path now publishes when its oldest tick fell due, and shards with newer ticks wait for it. With four shards, frozen time fell from 1.02% to 0.24%, in one run each.

## What is left

- With one layer, or with everyone on the lowest, nothing ends the shortage. The newest viewers then wait, and are sent away after 2 s.
- A core that loses over half of its speed is handled the same way.

## Handing viewers over when no layer helps

With one layer, a slowed edge held its newest viewers back for 2 s and then ended their sessions, even if their backups had room. It now hands them over once the lowest layers have not fitted for 0.3 s, at the pace of a drain.
In `one-layer-core-slows`, 10 seeds of 20 froze 15 viewers without that, and 2 seeds froze 2 with it. Those two were not traced, so the schedule is a known issue, as is `lone-core-slows`, which has no backup.
This was not run on real processes. A drain's pace is 330 viewers a second, which is too slow for an edge of many thousands.

The first version of the schedule passed without the change too. Its other edges were twice as fast, and doors had left the slow one a third idle.

Later traces of three such seeds showed a viewer who was surplus and had no tick until its hand-over. Ticks were then 0.33 s apart, and a hand-over takes two or more.
Serving a viewer whose hand-over is planned still froze someone in 6 seeds of 120, against 3 of 50 before. Also planning the hand-over in place of the first wait left 2 of 120.
Neither was kept, because the rest was not traced and their effect on surges was not measured.
