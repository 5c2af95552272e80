# When an encoder's picture stops, a standby that trails stops its sound

Ids: mark-5; N42 of f187c207

State: fixed

Found by: a model tester (takeovers)

**How it showed.** One encoder has two connections, and the standby's trails by 2 s. The picture stops and the sound goes on. Viewers hear nothing for 3.3 s, and no takeover follows.

**Cause**, from the code. The primary's lease runs out while the standby still has pictures, all of them shown already. It bids, and the primary's sound is dropped for as long as that bid stands.

**Fix.** While the audio on air goes on, a standby bids only once its video has outlasted the other's by its measured trail (`onlyTrails`).

**Cost.** If only the primary's connection loses its video, the takeover comes later by that trail. A stated or default trail is not waited for, since that would double the freeze whenever one of two encoders loses its picture.

**Test.** `TestSoundGoesOnWhenThePictureStopsBesideAStandbyThatTrails` in `treesim`.
