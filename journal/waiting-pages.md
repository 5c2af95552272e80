# An audience that waits for the start

**Problem.** A page without a session asked a door for the list of streams every 2 to 4 s, with its token. By calculation, 400,000 such pages make 133,000 requests a second, and no cache can answer one. When the sender started, all of them sent an offer within the same 4 s, each perhaps on a new connection.

## Asking

| Option | Verdict |
|---|---|
| Hold each request until the list changes | Not built. A door keeps about 2,300 connections of HTTP/2, so without a cache this needs a door for every 2,300 pages |
| Give waiting pages a session, and tell them through that | Not built. They would hold seats and keys for hours, and a fleet would have to be at full size long before the event |
| A public list for each broadcast | It shows strangers the names of streams, and shows a token for one stream the others |
| **An address with a signature, the same for all viewers with the same rights** | Chosen. The page gets it when it shows its token. It needs no header, so a browser sends no preflight either |

The signature changes every hour, and the one before and after it hold too. A revoked viewer can therefore see which streams are live for up to two hours, and nothing else. The shared answer names no other doors, since a cache would send a second's viewers all to the same few.

Without a cache the looks still reach the doors. A door therefore books each page's next look in a token bucket, and tells it the wait as `again_ms`. In a test in virtual time, 10,000 pages at a door of one core made at most 600 looks a second, and 500 pages were never put off. Behind a cache the bucket stays full, so nobody is slowed.

## Coming in

A door behind a cache cannot see how many wait, and the pages must know how far to spread.

| Option | Verdict |
|---|---|
| A fixed spread | It is too long for a school's match, or too short for a final |
| The fleet's seats over its rate of joins | Ten viewers on a large fleet would be told `queued`, which is false |
| A sample of the looks passes the cache, with a weight | It needs a controller for the sample's size, and one client can claim any weight |
| **Count the pages as they show their tokens again** | Chosen. Each does so every 2 minutes, so the reports of 2 minutes are the crowd |

A door divides its own count by its own rate, 150 a second for each core. That needs no message between doors, since a balancer gives each its share. Pages that wait at 400,000 then make 3,300 requests a second that no cache answers, by calculation. The edges' side needs nothing new: credits and turns already pace offers that have reached a door.

My first version slept through its turn inside the page's search for a session. After 3 s the page would have called that `door-busy`. A turn is now an ordinary `queued` refusal with a wait.

## Costs and limits

- A count outlasts its kickoff by up to 2 minutes. Pages that wait through a second start in that time are spread for longer than they need.
- Any holder of a token can raise the count, and so the spread, up to 30 s. As many offers would queue the others too.
- A waiting page learns that its token is revoked or has expired up to 2 minutes later. Meanwhile it says `not-live`, which is true as well.
- The rates of 150 and 600 for each core are derived from the doors' stated limits, and were not measured under a real crowd.
