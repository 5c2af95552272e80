# Two edges of one name are counted twice

State: fixed

Found by: a model tester of the operator's tools (state-13)

**How it showed.** Two edges had one name and 10 sessions each. When the first stopped, the total rose from 20 to 30.

**Cause.** A collector filed counts under the name in its own view, with one epoch for each name. The surviving edge changed from its alias to the plain name, and was added there as a restart.

**Fix.** Counts are filed under the name that a node was given, and a share tells its last 16 epochs apart. Reading a node and merging another collector are now one operation. It is exact also when two collectors have each missed a different life of a node.
Filing by alias was not built: an origin of 0.7.0 would copy those shares, and add the same counts again under the plain names.

**Cost.** A record grows by about 100 bytes for each restart of a node, up to 15 of them. A process is no longer counted once 16 later ones of its name have counted the same broadcast.

**Test.** `TestTwoEdgesOfOneNameAreEachCountedOnce`, and `TestSharesCountEveryLifeOnce` with random schedules.
