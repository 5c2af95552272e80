# A muted viewer ended for good if it moved while its stream was sound alone

Ids: none
State: fixed
Found by: a model tester (clients and connectors)

An edge refuses an offer without an audio line for a stream of sound alone, with `bad-offer`, which is final. A seated viewer waits for the picture in that case, so a mover is now seated too. It holds a seat meanwhile.

Test: `TestSoundAloneIsHeard`.
