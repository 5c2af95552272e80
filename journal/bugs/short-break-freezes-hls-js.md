# Some hls.js players freeze after a short break

Ids: leads-14 of f187c207
State: open
Found by: a model tester, on earlier testers' leads

## How it showed

After a break of 1.2 to 2.8 s between senders, one or two of five players froze for 13 to 25 s.

## The cause

It is only partly traced. The break is listed as a gap. In one log, hls.js took that for an error, changed to AAC, and did not jump the hole.

## The fix

None was tried. A slot without frames still takes a number, so it needs a segment in place of the gap.

## The cost

None.

## The test

`TestAShortBreakBetweenSendersIsNoGap` in `internal/packager/hls` is expected to fail. It shows the gap, and not the freeze.
