# The gateway's readiness and refusals hid their causes

State: fixed

Found by: a model tester of the gateway, and one of connections (gateway-18, gateway-19, connect-3)

**How it shows.** `/readyz` was 200 with a door's URL that serves nothing. An SRT caller with `tlpktdrop=0` left no trace. Plain RTMP at the RTMPS port counted as `unavailable`.

**Cause.** Any refusal passed for a judgement of the token. The SRT library refuses some callers by itself. An error of TLS had no reason.

**The fix.** Only `unauthorized` shows that a door judges tokens. The library's handshake errors and a missing TLS record are logged and counted as `bad-request`, with the setting to change.

**Cost.** The library does not give the caller's address, so that line has none.

**Tests.** `TestAGatewayIsReadyWhileADoorCanJudgeTokens`, `TestTheLibrarysOwnRefusalsAreReported` and `TestPlainRTMPAtTheSecurePortIsToldSo`.
