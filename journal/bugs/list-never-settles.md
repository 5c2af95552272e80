# A list that was written again and again never took full effect

Ids: access-11

State: fixed

Found by: a model tester (the fixes to access and the operator's tools)

**How it showed.** A program wrote the list twice a second, with the time in a note and no last line end. The last name was never revoked, and no removal counted.

**Cause.** Both waited for the same text to be read twice.

**Fix.** A last name counts once two readings have it. A removal counts once two readings have the same entries, and the second is not the first with more text.

**Cost.** The file is parsed whenever its time changes.

**Test.** `TestAListThatIsNeverTheSameTwiceTakesEffect` in `control/token`.
