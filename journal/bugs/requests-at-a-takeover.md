# Two origins asked one encoder within 2 s at a takeover

Ids: record-13
State: fixed
Found by: a model tester (record)

**How it showed.** A main connection without a priority came back over its backup, with pictures 0.8 s behind its sound. Two requests reached the encoder 1.65 s apart.

**Cause.** Only senders with a priority waited to be named by the children. The others relied on their gate, whose window starts at the first packet of sound, while the backup could still ask.

**Fix.** Every sender may be asked only while children name it, and a window after any other could last have been.

**Cost.** A sender whose origin no child hears is not asked. One that has lost its first keyframe is asked about 150 ms later than before.

**Tests.** `TestAConnectionWhosePictureIsLateAsksAWindowAfterTheOther` in `treesim`; `TestASenderThatLostItsFirstKeyframeIsAsked` in `cascade/tree`.
