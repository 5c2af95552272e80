# Packets arrived, no frame came of them, and the sender stayed on air

Ids: media-3, field-14

State: fixed

Found by: a model tester (media, field)

**How it showed.** A sender changed to the answer's other codec, or gave picture and sound one payload type. The stream was dark for good, with no warning.

**Cause.** Packets that fitted no track were dropped in silence, and nothing compared what came in with what went out.

**Fix.** `origin/barren.go` closes a session whose packets give no frame on any layer, with `unavailable` and the cause: after 2 s if they fit no track, 2 minutes if only a keyframe is lacking,
and 10 s otherwise. A standby that lacks only a keyframe stays, since it is never asked for one. Lines that share a payload type are told apart by the sound's SSRC, and an offer without that gets 400.

**Tries that failed.** Carrying on in the new codec was not built: viewers' decoders do not follow a change of codec.

**Cost.** A change of codec takes a new session. H.264 that cannot be carried now loses its session every 10 s, where it was only warned of.

**Test.** `barren_test.go` in `internal/origin`, and `TestOnePayloadTypeForBothLinesNeedsTheSoundsSSRC` in `internal/rtc/offer`.
