# `up` kills its nodes

Ids: packager-11 of f187c207, leads-15 of f187c207
State: fixed
Found by: two model testers, on recordings and on earlier leads

## How it showed

SIGTERM to `spillway up` lost the recording's last 48 pictures and its end tag, and the session log's lines of all ten viewers.

## The cause

`Fleet.Close` sent SIGKILL.

## The fix

`up` and `demo` send SIGUSR1, at which a node closes without a drain. SIGTERM would not do: after Ctrl-C it is a node's second signal, which ends it at once, and a drain has nowhere to move the viewers. A node treats SIGHUP alike, since a closing terminal sends that to all.

## The cost

`up` waits up to 10 s for each of two tiers if a node hangs.

## The test

`TestAFleetThatStopsLetsItsNodesStoreWhatTheyHold` in `internal/ops/launch`.
