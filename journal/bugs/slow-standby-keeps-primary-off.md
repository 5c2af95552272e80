# With `apart`, a standby with rare keyframes kept its primary off the last origin

Ids: owed-7

State: fixed

Found by: a model tester (the fixes to origins)

**How it showed.** The primary's origin died. Its standby ignored requests and had long groups, and the primary was refused at the standby's origin until the next keyframe: for all of the 30 s that were watched.

**Cause.** A standby that was needed counted as able to carry the stream if it had ever had a keyframe.

**Fix.** It counts for 3 s from when it is needed, and not at all if a warning says that its keyframes are rare. The script's gap is 4.2 s.

**Cost.** A primary that is back after those 3 s may share an origin with a standby that was about to start.

**Test.** `TestAStandbyThatIsSlowToTakeOverKeepsNoSenderOff` in `internal/origin`.
