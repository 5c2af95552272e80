# A half-copied file threw out somebody else

Ids: operator-19

State: partly fixed

Found by: a model tester (operator)

**How it showed.** A copy stood still inside `buyer-1234`, and `buyer-12` was ended as revoked.

**Cause.** A last line without a line end was in force at its first reading.

**Fix.** It waits for a second reading. If it is only the start of a name in force that the file now lacks, it is a bad line however long it stands. The manual says to replace the file by a rename.

Still open: a copy that stands for two readings inside a name that is new. Those bytes are a file that an editor saved with no last line end, which must take effect in 2 s. When the copy goes on, the line is reported as joined, and the short name stays out until the operator acts.

**Why no fix is possible.** Take a copy of `buyer-8888` that dies after `buyer-88`, and an editor that saves `buyer-88` with no line end. Both leave the same bytes in a closed file, after one write. The second must end that holder's sessions in 2 s, as on b88c99b, and the first must not. Waiting breaks the second, which lets a revoked holder stay. Asking Linux whether a writer still has the file open would help only while the copy lives, and was not built.

**Cost.** A last name without a line end takes up to a second longer.

**Test.** `TestANameThatIsCutShortThrowsNobodyOut` in `control/token`. `TestACopyThatStandsStillInANewNameThrowsNobodyOut` is expected to fail.
