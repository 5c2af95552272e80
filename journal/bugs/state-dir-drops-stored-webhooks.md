# Giving an origin a state directory dropped its unsent webhooks

Ids: soak-6 of 872eb005

State: fixed

Found by: a model tester of the operator's tools

**How it showed.** The only origin was restarted with `--state-dir` while `stream.ended` was waiting, and never sent it.

**Cause.** The event was in the default directory, which nothing read any more.

**Fix.** The origin moves those events into the state directory as it starts.

**Cost.** None.

**Test.** `TestAnOriginThatIsGivenAStateDirectoryKeepsItsUnsentWebhooks`.
