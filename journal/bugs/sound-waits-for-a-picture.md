# A sender whose picture had stopped lost its sound when it published again

Ids: ledger-1, ticks-1, ticks-2, ticks-3, ticks-7, last-2, owed-3, stamp-1, mark-2, mark-3; N44 of f187c207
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

A standby's connection that trailed by 2.5 s, and had never had a picture, repeated a second of sound (ticks-7). Only keyframes measured a trail, so such sound waited 5.7 s, also after a sender whose picture had merely stopped over 10 s before (owed-3).
A stream of sound alone had no such wait, and repeated what its standby trailed by.

**Marks.** While a sender has no picture, one frame of sound in eight stands in for a keyframe. It is picked by its bytes and those of the frame before, so every origin picks the same, and silence has none.
The latest three take the keyframes' places in offers, so those of a sender with a picture are no longer than they were. The trail is then measured and skipped as at any takeover.
Sound that follows marks begins no earlier than its own first, or a connection that opened with old sound would be on air before anything could show that.

**A crash (last-2).** A sender that had crashed had not gone until its session timed out, so the sound of a successor without a picture waited 30 s. A flag in offers now says that sound came up to the last frame.
A still picture does not stop that, so such a sender has gone after 5.7 s without a frame.

**A bid held such sound back (stamp-1).** The stream counts as vacant, so a sender with a picture that came back stopped the sound until its keyframe: for 7.3 s in one seed with groups of 8 s. It now bids against that sound as against any working sender, which waits 0.4 s and goes on.

**Open.** 5.7 s is still over P6's 3 s, and `TestAStandbysSoundIsSoonHeardAfterItsPrimaryHasCrashed` is expected to fail.
A standby that carried only the sound of a sender with a picture, and trailed, used to repeat that. Marks are now taken beside pictures too, and the default trail has replaced the waits for a first mark ([trail.md](../trail.md)). `TestAStandbyWithOnlyThePrimarysSoundRepeatsNothingThatItTrailsBy` passes.

**Tries that failed.** Letting such sound count as delivering was dropped on paper: a higher priority without a picture would displace a sender that has one.
An earlier fix sent marks as a fourth entry of every offer, and let sound follow a crash after 1.6 s. The longer messages moved two seeds into trials-stall-seated-children.md.
And so short a wait takes the air from an encoder that has only stalled for 2 s, whose picture then needs a keyframe.
A wait of 2.5 s was tried too. It passes the test that is expected to fail, and breaks `TestSoundDoesNotTakeTheAirFromAStillScreen` and `TestAStandbysSoundGoesOnUntilTheKeyframeOfAPrimaryThatHadStalled`.
A stall of 3 to 5 s looks like a crash until it ends, so any wait trades the one's picture for the other's sound.
To have both, the standby's sound would have to be carried inside the stalled primary's publication. That was not tried, since the order of frames rests on a publication having one sender.

**Cost.** Newcomers get no still of the old session's last picture. A sender that stalls for over 5.7 s beside a standby of sound comes back at its next keyframe.
Offers of sound alone are about 24 bytes longer. A takeover of sound grows by the trail, and a new sender's begins at its first mark, 0.16 s later on average; its silence waits up to 5 s.

**Tests.** `treesim/sound_test.go`; `TestSoundGoesOnWithoutAPictureThatHasNotBegun` in `origin`. Each of these was seen to fail without its part: `TestAStandbyOfSoundAloneRepeatsNothingThatItTrailsBy`, `TestSoundAloneThatOpensWithWhatWasHeardRepeatsNothing`,
`TestAStandbysSoundSoonFollowsAPrimaryWhoseLastKeyframeIsOld`, `TestAStandbysSoundFollowsACrashedPrimaryOnceNothingCanRepeat` and `TestAStandbysSoundGoesOnUntilTheKeyframeOfAPrimaryThatHadStalled`.

## Two holes in that fix (mark-2, mark-3)

A primary whose path was over 2.5 s slower made the standby's sound wait for a keyframe that was always older than the wait, so its picture never returned. Such a sender now bids as for a vacant stream, and the sound stops until its keyframe.
A primary of sound alone never counted as having sound, so a standby without a picture still followed its crash after 30 s. It now does after 5.7 s.

`TestAPrimaryOnAFarSlowerPathTakesItsStreamBackFromAStandbysSound` and `TestAStandbysSoundFollowsACrashedPrimaryOfSoundAlone` in `treesim` fail without these.
