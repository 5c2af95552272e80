# Telling a planned end from a failure

**Problem.** Every stream that an operator ended fired the alert that pages, and every node that was stopped cleanly showed as `unreachable` for an hour. A tournament ends streams all day, so people would learn to ignore both.

**Streams.**

| Option | Why, or why not |
|---|---|
| An admin call that announces the end | Certain, but it is one more step for each match, and whoever forgets it is paged. Not built |
| Any goodbye from a sender | The first sketch. The gateway says goodbye when its encoder crashes too, so that a restarted encoder is back at once. A truck's failure would have paged nobody |
| The gateway drops its sessions without a word after a crash | The old session would linger, and the restarted encoder's return would be a takeover with a trail of 2.5 s. Not built |
| **A goodbye from a sender that was on air, unless it says `?failed`** | Chosen. A sender that had stalled before its goodbye does not count, which covers SRT's timeouts and stuck cameras |

The origin exports the time of the goodbye, and the alert compares that with the time at which the stream was last live. A mere flag would have hidden a standby's crash after its primary had been stopped on purpose.

What remains: ffmpeg says an ordinary goodbye when its own input ends, and nothing tells that from Ctrl-C.

**Nodes.** Gossip already said that a member had drained. One that has drained and then goes is `stopped`. Prometheus still finds its target down, which is a warning and not a page.
To silence that, other nodes would have to export the stopped one's name. After 500 of 1,000 edges were removed, that would be 250,000 series.
