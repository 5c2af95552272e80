# The bound on connections drops HLS viewers who are being served

Ids: crowd-6 of f187c207
State: open
Found by: a model tester, on crowds

## How it showed

From about 1,500 viewers on HTTP/2 without a cache, a packager closed 100 connections a second in the middle of requests, and refused nobody.

## The cause

`internal/control/intake` evicts the oldest connection, and pins one only for a request with a body.

## The fix

None was tried. Pinning every request would let slow readers lock others out, so it also needs a refusal for newcomers.

## The cost

None.

## The test

`TestNewcomersBreakNoRequestThatWaitsForTheServer` in `internal/control/intake` is expected to fail.
