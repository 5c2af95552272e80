# The bound on connections drops HLS viewers who are being served

Ids: crowd-6 of f187c207
State: fixed
Found by: a model tester, on crowds

## How it showed

From about 1,500 viewers on HTTP/2 without a cache, a packager closed 100 connections a second in the middle of requests, and refused nobody.

## The cause

`internal/control/intake` evicts the oldest connection, and pins one only for a request with a body.

## The fix

A request pins its connection until the first byte of its response, so slow readers can still be dropped. That alone would drop viewers between two requests. So a packager's bound also has room for a connection for each request that it takes at once, and the stated limit of requests binds first.

## The cost

Callers can make a packager hold 336 MB more.

## The test

`TestNewcomersBreakNoRequestThatWaitsForTheServer`, which was an expected failure, and `TestRegularsKeepTheirConnectionsBetweenRequests`.
