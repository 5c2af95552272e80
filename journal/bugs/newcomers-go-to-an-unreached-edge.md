# Newcomers go to an edge that no viewer reaches

State: fixed

Found by: model testers of the record of requests and of operating

The finds are history-25 and night-9 of f187c207. About 40% of newcomers got neither video nor a reason, and nothing warned the operator.

**Cause.** `reach.doubted` lapses after 6 s, and the edge is then the emptiest. A backup aborted a handshake only if its owner fell silent.

**Fix.** The doubt lapses for one offer (`reach.lastChoice`). The edge has its backups abort the handshake of a stock client that they have heard for 2 s, and it has not. Five sessions in a row that never connect raise a warning and an alert.

**Cost.** The viewer who tests the edge gets the alert and no video. Only a viewer can show that the edge is reached again.

**Test.** In the schedule `unreached-edge`, 21 of 60 newcomers had neither video nor an alert before.
It also showed that a viewer who had sent under three reports was never handed over from such an edge. Unanswered ICE checks now count too.
A campaign of faults showed that the first five got no alert if only the edge's own packets were lost. A lost viewer now suffices (`unseen-edge`).
That alone aborted slow handshakes at a healthy edge whose last viewer had vanished, as a model tester found (last-1). So a client that answers the edge's check is spared (`slow-newcomer-at-a-deserted-edge`).
