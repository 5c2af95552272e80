# Refusals multiply, because decoded structs share their maps

State: fixed

Found by: a model tester of clients' histories (history-20)

**How it showed.** With two origins, four doors and no fault, 240 refusals became 312 to 348 at the origins' next merge.

**Cause.** The MessagePack library takes a struct for immutable, and decodes all the structs of a map into one value. The doors' shares came out with one map of refusals, and merging kept the larger count for each door.
A check of every call's types found the same shape in the packagers' histories. All renditions of a stream arrived with one map of lineages, and lineages could share their list of holders.

**Fix.** Those maps are a `structmap.Map`, which decodes through pointers. The bytes that are sent have not changed.
The library's `MapValueReset` does not help, since its code reuses the value either way. Sending lists would have needed new calls beside the old ones.

**Cost.** None. An origin of 0.7.0 goes on multiplying refusals until it is upgraded, and the others copy its figures.

**Test.** `TestTheStructsOfADecodedMapShareNothing`. `TestCallsGossipAndTicketsOnlyGainFields` refuses a plain map of structs in any call, and named all three before the fix.
