# A prefix was stripped twice, and HTTPS was taken for HTTP

Ids: doors-13

State: fixed

Found by: a model tester (doors)

**How it showed.** With the prefix `/streams`, `GET /streams/cup` got 404. `Forwarded: proto="https"` was told of plain doors.

**Cause.** Both were matched as bare text.

**Fix.** A prefix is stripped only if one of the door's paths follows it. Both headers are read in any case, with or without quotes, and in every copy.

**Cost.** Behind a prefix, a request is routed twice.

**Test.** `TestAPrefixMayBeOneOfTheDoorsOwnPaths` and `TestAClientOnHTTPSIsToldOfNoPlainDoor` in `node`.
