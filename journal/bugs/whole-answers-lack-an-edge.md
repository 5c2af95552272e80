# An answer with an empty `unreached` lacked an edge's part

Ids: record-1, record-2 and record-3 of 69bb8d33
State: fixed
Found by: a model tester, who checked its record of the API's answers in faults

**How it showed.** In three ways, each with an empty `unreached`.

1. While the origins could not reach an edge that a relay still fed, `/usage` stood still. Four viewers watched for 20 s between two equal readings.
2. A node was cut off while a drained edge started again. For 0.9 s after the heal it listed none of that edge's sessions, and answered 404 for one that played on.
3. An edge was killed and started at once. Until its backups had taken over, its sessions were in no list.

**Cause.** Each took an answer for more than it said. The keepers' ledger was taken for the edges' counts. Gossip's word of a drain was taken to hold for a later process. A new process was taken to speak for the one before it.

**Fix.** A reading of the usage asks the edges too, and names the silent ones. A node that the view has as drained and gone is named if the voters' roll has it running.
An edge that is under 3 s old is named in answers about sessions, if another is over a second older and so may have been its predecessor's backup.

**Cost.** Each page of `/usage` calls every edge, as one round of counting does. After an edge's crash no reading is whole until a node of that name runs, or for up to two hours.
An edge of 46529776 gives no age, so the third case remains for it.

**Tests.** The schedule `answers-about-edges`, and `TestANodeThatStartedAgainUnseenAfterItsDrainIsAStranger`. `TestTheListsComeInPagesAndNameTheNodesThatAreSilent` required `/usage` to leave a silent edge out, and now requires it to be named.
