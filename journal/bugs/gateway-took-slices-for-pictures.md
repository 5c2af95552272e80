# The gateway took each RTMP message for a picture

State: fixed

Found by: a model tester of encoders

**How it showed.** A sender with a message for each of four slices gave viewers and the recording a quarter of each picture.

**Cause.** Nothing joined messages, and the gateway told the origins `markers=exact`.

**Fix.** Package `picture` [finds and checks the pictures](../gateway-pictures-and-clock.md) of both protocols.

**Cost.** The gateway reads H.264, which takes processor time.

**Tests.** `TestPicturesComeWholeAndOnTimeHoweverTheyAreCut` and `TestAPictureThatLacksASliceIsALoss`.
