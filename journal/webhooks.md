# Who sends a webhook

**Problem.** Back ends polled the fleet's JSON to learn of starts and ends. The event that matters most, the end of a stream whose origin has died, is the one that its own origin cannot send.

| Option | Verdict |
|---|---|
| Each origin reports its own senders | A dead origin's streams never end. A takeover across origins looks like an end and a start, in either order |
| An elected sender, with a replicated queue | With two voters, the death of one stops all webhooks just when they matter |
| The oldest origin leads, and the others copy its state | After a split, the junior side drops its state, and nobody corrects what it has said |
| Every origin works out the events, and they take turns | Chosen. An ID is a hash of facts that all see alike: the stream, the origin and the moment of going on air. Origins tell each other which IDs are delivered |

Exactly once is impossible, since an origin can die between the receiver's answer and telling the others. So the promise is at least once, with equal IDs.
With a healthy receiver, 20 seeds of a killed, paused or cut origin gave no duplicate.

## A wrong guess

My first version ended a stream when its origin was silent and no edge said that it still arrived. The simulation failed it at once: an origin that is cut off from everybody hears from no edge either.
It queued an end for a stream that never stopped, and sent that when the cut healed. Silence is no evidence. Now an end needs a report from every origin, or an edge that would tell a viewer `not-live`.
That reuses the rules which already keep that reason true across splits. The price is that an end waits for as long as viewers hear `unavailable`.

## Smaller choices

- The format of the signature is that of Standard Webhooks, so that receivers can use a library. The key is derived from the cluster secret, which adds no file and rotates with the rest.
- A queue for each stream. With one queue, a receiver that fails on one stream's event would hold up all others for a day.
- Redirects are failures. Go would follow one with a GET, and a login page's 200 would pass for a delivery.
- Polling twice a second, and no hook in the election. That keeps webhooks out of the media's goroutines. A sender that is on air for under a round can be missed.
