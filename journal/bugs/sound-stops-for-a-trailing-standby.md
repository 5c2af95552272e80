# When an encoder's picture stops, a standby that trails stops its sound

Ids: mark-5

State: open

Found by: a model tester (takeovers)

**How it shows.** One encoder has two connections, and the standby's trails by 2 s. The picture stops and the sound goes on. Viewers hear nothing for 3.3 s, and no takeover follows.

**Cause**, from the code. The primary's lease runs out while the standby still has pictures, all of them shown already. It bids, and the primary's sound is dropped for as long as that bid stands.

**Not tried**, for lack of time: making no bid for a vacant stream while the latest picture, less the trail, is no later than the last one shown.

**Test.** `TestSoundGoesOnWhenThePictureStopsBesideAStandbyThatTrails` in `treesim` is expected to fail.
