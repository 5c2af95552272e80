# A sender whose picture had stopped lost its sound when it published again

Ids: ledger-1, ticks-1, ticks-2, ticks-3, ticks-7, last-2, owed-3, stamp-1
State: partly fixed
Found by: model testers (the core, with a record; the later fixes)

**How it showed.** A sender's picture stopped and its sound went on. Its origin was then drained or killed, and it published at another. Nobody heard it again, and newcomers were told `not-live`.
A standby without a picture did not take over the sound either.

**Cause.** A session that offered video dropped all sound until its first keyframe, and went on air only at one.

**Fix.** After 1.5 s without a packet of video, the sound leads the timeline; a picture that comes later takes the lead from it. A sender without a picture goes on air with its sound once the stream has had
no frame for 1.5 s, and nobody bids for it. It does not count as delivering, just as if its picture had stopped on air, so any sender with a picture takes over. Its own picture joins the same publication.
Edges treat the stream as sound alone until then, but a viewer who offers no audio line is told `unavailable` and not `bad-offer`.

The script's gap in the sound is now 1.6 s after a drain and 1.9 s after a kill, and newcomers are seated. A picture that came back 8 s later was shown at once.

That fix had three faults. The sound took the air from a screen that was only still, whose next changes were then lost (ticks-3): now the sender on air must have gone. Such sound held the stream against a sender without a priority, which was refused for good although it had a picture (ticks-1): now only a sender that has delivered holds it.
And after a pause of the whole encoder, the first packet of sound put its standby on air (ticks-2): now the wait begins again when sound returns after a second's break.

A standby's connection that trailed by 2.5 s, and had never had a picture, repeated a second of sound (ticks-7). Only keyframes measure a trail, so sound that follows another sender without any now waits 5.7 s.

**Open.** A sender that has crashed has not gone until its session times out, so the sound of a successor without a picture waits 30 s (last-2). 
The wait of 5.7 s also befalls the successor of a sender whose last keyframe is over 10 s old (owed-3). And a stream of sound alone has no such wait, and repeats what its standby trails by.
`TestAStandbysSoundIsSoonHeardAfterItsPrimaryHasCrashed`, `TestAStandbysSoundSoonFollowsAPrimaryWhoseLastKeyframeIsOld` and `TestAStandbyOfSoundAloneRepeatsNothingThatItTrailsBy` are expected to fail.

**A fix that was built and is not in.** Without a picture, one frame of sound in eight, chosen by its bytes, stood in for a keyframe as a fourth entry of `wire.Keys`, so the trail was measured and skipped as at any takeover.
Only a sender that had never had sound was waited for as a still screen. The silence after a crash was then 1.6 s, and nothing repeated.
But the longer messages moved the simulation's runs, and seeds 230 and 372 of `TestATrialOfOneMoreChildStallsFewOthers` then met bug-trials-stall-seated-children.md, which two attempts did not mend. That test was not loosened, so this fix waits for that one.
That fix also had a fault of its own (stamp-1), which must be mended first: after a stall of 2.2 s the standby's sound took the air, and the primary's bid then held that sound back. Viewers had neither for the rest of a group, up to 8.5 s.

**Tries that failed.** Letting such sound count as delivering was dropped on paper: a higher priority without a picture would displace a sender that has one.

**Cost.** Newcomers get no still of the old session's last picture.

**Tests.** `treesim/sound_test.go`; `TestSoundGoesOnWithoutAPictureThatHasNotBegun` in `origin`.
