# Deltas followed a picture that the Go publisher had refused

Ids: clients-10

State: fixed

Found by: a model tester (clients)

**How it showed.** `WriteVideo` refused a VP8 keyframe of 2.5 MB. The caller went on, and viewers got the deltas that depended on it (P1).
Length-prefixed H.264 was taken without an error, and never played.

**Cause.** The refusal came before the session had heard of the picture, so the RTP numbers showed no gap.

**Fix.** A track is *chained* from a keyframe until `Session.Break`, which every refusal of a picture with data calls. The encoder is then asked for a keyframe.
`h264.Format.Pack` returns nothing for data that does not begin with a start code. A length of 256 to 511 looks like one, but a keyframe's SPS is shorter, so such a stream never starts unseen.

**Cost.** The layer stands until its next keyframe.

**Test.** `TestALayerSendsNothingFromARefusedPictureToItsNextKeyframe` in `client`.
