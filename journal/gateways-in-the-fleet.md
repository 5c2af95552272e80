# Gateways in the fleet's view, without a secret

**Problem.** A refused encoder showed only in its gateway's log, and in a counter that no alert read. A gateway reads what strangers send, so it must not hold the cluster secret.

| Option | Why not |
|---|---|
| Make the gateway a role of the fleet | It would need the secret |
| A token for gateways | One more thing to sign and to let expire, and the README's command would show nothing without it |
| `status` asks each gateway's `--monitor` | The operator must list them, and webhooks and the fleet page would still know nothing |
| Put the state in the WHIP session | A refused feed has none |
| **Report each feed with its own publish token** | Chosen. A gateway without a feed stays unseen, and Prometheus must watch that |

**A feed's name outlasts its token.** A feed goes on after its token has expired, and would then seem lost. The door answers a first report with a name that it can recognise, and origins take a report without a token only under a name that they know.

**A bad token cannot be reported,** so the door that refused it lists it by itself. A stranger can cause that. So there are at most eight, and they raise no alert or webhook.

**Every origin gets every report, and stores nothing.** An origin that restarts knows the running feeds after 2 s, and has forgotten the refusals. The other origins have those.

**Webhooks follow the state, and have no queue.** The streams' tracker keeps one history of a stream, in which a third kind of event would have to be merged and reconciled. A trouble is instead sent while it lasts, in the origins' usual order, and their reports already say what they have delivered.
So a trouble that is over before the receiver is back is never sent. Ten refusals in a row are one event.

**The event repeats the stream's latest `timestamp` and `live`.** The manual tells a receiver to take a stream's state from its latest event. An end is dated back by 10 s, so even a true `live` at the trouble's own time would have outlasted it.
