# A key with an empty certificate served plain HTTP in silence

Ids: none

State: fixed

Found by: a model tester (operator's tools)

**How it showed.** `SPILLWAY_TLS_CERT` was set and empty, beside a key. **Cause.** The flags' parser counts an empty value as given.

**Fix.** The node does not start, and says why. **Cost.** None.

**Test.** `TestABadSettingStopsTheStartWithItsReason` in `node`.
