# The start of an ffmpeg stops the packager

Ids: leads-19 of f187c207
State: fixed
Found by: a model tester, following up earlier leads; the unbounded inbox by a model that read the code

## How it showed

While opening ffmpeg hung for 30 s, another stream's playlist stood still, and its recording had about 500 of 1,440 pictures.

## The cause

The goroutine that takes all frames started and ended ffmpeg, and its inbox had no bound. Besides, Go cannot stop a thread that waits in `vfork`, so a garbage collection stops the whole process.

## The fix

Each encoder has a goroutine. On Linux the child begins as a copy of the running program, which then turns into ffmpeg. The inbox takes 256 MB, and further frames are counted as lost.

## The cost

One more `exec` at each start of an ffmpeg, also in the gateway. It needs `/proc`.

## The test

`TestAProgramThatCannotBeOpenedYetHoldsUpNobody` in `internal/ingest/ffmpeg`. `TestAPackagerThatStandsStillQueuesOnlySoMuchAndCountsTheRest` in `internal/packager`.
