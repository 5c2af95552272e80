# Appending a name joined it to the last

Ids: operator-30, access-2

State: fixed

Found by: a model tester (operator)

**How it showed.** The file ended in `bob` with no line end. The runbook's `echo` made that `bobann`, and both got in, with no warning.

**Cause.** The command assumed a line end, and a node took the new name for an edit.

**Fix.** The runbook writes a line end first. A running node reports a last name that has grown, and keeps the old one in force. Every entry that leaves the list is logged.

**Cost.** Lengthening such a name on purpose is reported too. A node that starts on the joined file cannot know.

**Test.** `TestNamesThatAreJoinedAreReportedAndLetNobodyBackIn` in `control/token`, `TestWhoeverLeavesTheListIsLogged` in `node`, `TestTheRunbookRevokesOnALineOfItsOwn` in `cmd/spillway`.

**A second look.** A later test from outside appended a name to a last line that had a note, and nothing was reported. Now any entry that is appended to a last line is reported, unless the file has it elsewhere. A word that is added to a note, after a space, is not. `TestANameThatRunsIntoANoteIsReported`.
