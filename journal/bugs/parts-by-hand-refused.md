# The lab refused a run by hand that had a fault

Ids: desk-7

State: fixed

Found by: a model tester (operator's tools)

**How it showed.** `check` said that the record was of another scenario, also of records that b88c99b had made and passed.

**Cause.** The check for a whole run's missing faults knew the nodes' part by the name `nodes`. By hand its address is added to that.

**Fix.** It goes by the start of the name. **Cost.** None.

**Test.** `TestAWholeRunsRecordIsNotGivenFaultsOrTimeThatItLacks` in `lab/scenario`.
